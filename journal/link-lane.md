# How a lane chooses what to send

## Problem

One algorithm must fill a lane across a round trip of many ticks, waste nothing at one request per 30 s, add up several
sources, and survive a dead or lying one. It does not know the round-trip time.

## Options

1. **Fixed blocks and a bitmap.** Not built: a client response has four frames of 850 bytes in five datagrams, and much of
   the lane is the holes behind them. Only byte ranges can fill those.
2. **Retransmission timeouts.** Not built: no constant suits both a 6 ms and a 30 s tick.
3. **A cursor that cycles over the missing bytes.** No timer. A dead source's share shrinks geometrically with each pass.
   A request holds only 8 ranges, so later passes over many small holes leave the lane part empty.
4. **Option 3, plus asking again for a range as soon as its source has sent a later one.** Chosen.

Ticks for 600 lanes of data, round trips of 16, 0 and 6 ticks, loss in both directions
(`lanes_stay_full_and_add_up_across_long_round_trips`):

| Live + dead sources | Loss | Ideal, with a 16-tick round trip | Option 4 | Option 3 |
|---|---|---|---|---|
| 1 + 0 | 0 | 616 | 617 | |
| 3 + 0 | 0 | 216 | 212 | |
| 2 + 1 | 0 | 316 | 314 | |
| 1 + 2 | 0 | 616 | 658 | |
| 1 + 0 | 1% | 628 | 635 | |
| 1 + 0 | 5% | 680 | 701 | 803 |
| 3 + 0 | 5% | 237 | 235 | |

## Unknown size

The second source's first range may lie beyond a small object. Replying with only the size would cost a second round
trip, which is 30 s. The sender instead wraps offsets around the stream size.

## Lying sources

Restarting after a failed check is not enough: a source that sends one chunk of a false size and then nothing never lets
the download reach the check. Chunks therefore carry a checksum prefix, and conflicting chunks that outweigh progress also
start the rotation of sources. With one liar, one ignorant source and one honest source at 5% loss, 25 lanes of data took
53 to 240 ticks over five kinds of lie.

Turns first doubled with every rotation, also with one that only had failed checks. After 43 s of corrupt slices from all its stores, a worker had turns of 2^26 requests. The source of that turn came back with other contents, which
the turn ignores, and the worker stayed without its table. Now only a rotation in which a turn has expired doubles them, so their length is bounded by the time that has passed. Doubling only when the *last* turn expires would let
a liar in that position keep a slow, honest source from ever getting enough time.

## Known cost

Storing a chunk takes 0.7-1.0 µs for a 200 MB object and 2.9 µs for 4.5 GB (one run), presumably first-touch page faults on the
receiving thread. That limits one download to about 400 MB/s.
