# Paced links

## Problem

Release 0.2.0 served 5.0M sessions well and missed 0.02 to 0.14% of the slots at 6.4M, with a quarter of the CPUs idle. Its interface queues of 2,000
packets dropped 0.2 to 0.3% of the servers' datagrams. Every process sent all its links at one instant. A frontend with 333,000 sessions sends 2,200
datagrams to clients in each batch, so its responses alone overflow that queue, and pacing only the server links would not have been enough.

## Decision

Each link has a fixed offset ([docs/links.md](../docs/protocol.md#pacing)).

- **Server links use the bit-reversed index of the peer.** It spreads any number of links evenly, a store's links keep their offsets when a cell is
  added, and the members of a group, with indices `2g` and `2g + 1`, are half a tick apart. Offsets of `index / count` have neither of the last two properties.
  A worker now has one answer queue for each member, and hands keys to its scan at every offset, which wins back the time that an offset costs a key.
- **Responses are sealed in their batch and held.** Two other designs were rejected on paper. Batches of 10 ms are shorter than the network's jitter and a
  client's random delay, so sessions would change batch all the time. Sealing each response at its offset lets a session move or be replaced in between,
  which skips or doubles a response. Holding costs one copy, and no rule of admission had to change.
- **A client's offset is a secret hash of its route.** The session index changes when a client reconnects, and clients could choose a plain route to share an offset.
- **Links among stores and the publisher are not paced.** The publisher's tick is the largest, with 1,500 datagrams.

## What failed

The first version had up to 64 offsets, with 32 clients each and 4 ms apart, beside a driver that woke every 0.5 ms for received datagrams. A frontend
woke 1,300 times a second, each time preempting a scan thread, and took 56 µs per slot. Client offsets now coincide with those of the server links, and a
pool's frontends and workers let datagrams wait for an eighth of a tick. The gain of the latter alone showed by accident, when a wrapper around the
frontend did not pass the interval on: 41 µs per slot instead of 25.

## Bytes

In the plan for 20M browsers on 30 machines, with datagrams of 1,400 bytes:

| Change | Frontends per machine | MB/s that a machine sends |
|---|---|---|
| Release 0.2.0 | 7 | 299 |
| Room of 1.2 times the mean share plus one slot, instead of 1.6 plus three; frontends planned at 32 µs per slot and 60% of a CPU | 3 | 239 |

By calculation the room gives about 50 MB/s of that, and the fewer links 10. A room of 1.15 was not needed for 240 MB/s.

The smaller room has a price: a machine that is 1.5 times as fast as the mean cannot get its full share. One with a `bench scan` rate of 5,065 slots/s, in a pool with
a mean of 3,320, scanned 3,620 with an empty queue, where the others reached 89% of their rates. That is 2.7% of the pool. `link_room_percent` raises the room.

The second member could be sent only the coded half of a share, which would halve the answer links. It could then no longer answer alone.

## Drops

1M sessions on six machines of 4 vCPUs per operator, which gives a machine the bytes of the [run with ten million](ten-million.md). One run each, on different machines.

| Servers | Packets dropped by their interface queues | MB/s of a machine, with its share of the stores |
|---|---|---|
| Release 0.2.0 | 312,000 of 135M, or 0.23%. 99.97% of the slots were on time | 64 |
| Paced, with the smaller room (`db39189`) | At most one on each machine | 56 |

That reproduces the release's drop rate with only six links per worker, so the responses to clients are the burst that matters at this size. Pacing was not run with the old room.
Profile `reference` has no offsets, and its p99 wait was 157 ms with a paused worker.
