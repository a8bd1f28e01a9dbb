# Striped slots

## Problem

At 384b76a a core served about 27,000 browsers, and each browser used 32.3 MB a day. Every slot, nearly always a dummy, scanned and downloaded whole records of 256 bytes,
although a user waits only for the decision. The kernel is near its issue limit ([scan-all-cores](scan-all-cores.md)), so the slot had to shrink.

## Design

[The protocol](../docs/protocol.md#stripes) describes the result. The choices:

| Question | Choice | Rejected, and why |
|---|---|---|
| Where the stripes exist | Stores keep whole records, and derive a stripe's row when they hash it or cut a slice | Four stored tables: deltas, snapshots and all released files would change |
| Whole records | One value of the same type, `Stripe::WHOLE`. Trees, proofs, slices and the client's queue have one code path | A second path for stripes |
| Which worker scans a stripe | Every worker holds all four, and a step scans one slice of each | One stripe for each worker gives four times larger batches and a quarter of the memory, but needs spares and routing for each stripe. **Not built or measured** |
| A worker's admission | An equal share for each stripe, and then the remaining room for any | One limit: a stripe's last vector of keys is padded, so uneven stripes waste it |
| Merkle nodes | 32 bytes | 24 bytes save 1.9 MB a day, but lower the cost of a collision to 2^96 |
| A new version during the collection | Discard the chunks. A check whose most specific record is whole ends with the whole records that it has | Finishing on the old version: a slot that names it would be known to be real |
| Order of slots | Every decision before any detail; details only in a slot whose stripe adds a chunk | Admitting a check for four slots, which would refuse decisions to protect details |
| One stripe that always fails | `StripeHealth` reports it after three failures between verified slots of other stripes | Counting it in `OutageDetector`, which would leave a group that still gives three quarters of the decisions |

## The default

Four stripes are the default of `fleet`. [scaling.md](../docs/scaling.md#stripes) has the comparison. A doubled tick saves more bytes, but doubles the wait for every decision and the
time until a new entry protects, and serves fewer browsers. Stripes delay only details above 50 bytes, and none of the 25 samples of public feed formats gives one: 21 give no detail, and the longest has 17 bytes.
The samples are short, so a few real PhishTank targets may be longer.

`measure_waits_of_each_layout` in `lookup_path/waits.rs` simulates 400 clients for 3,900 s, at a round trip of 60 to 80 ms. Each checks a listed URL whenever it has been idle for about a minute.
The details have 200 bytes and a version comes every 300 s, unless stated. Waits are the median and the 99th percentile in seconds, rounded down.

| Stripes | Conditions | Decision | Result | Answers | Without a match | Refusals | Slots on time |
|---|---|---|---|---|---|---|---|
| 1 | | 18, 32 | 18, 32 | 19,979 | 0 | 0 | 100% |
| 1 | 60 s tick | 38, 61 | 38, 61 | 16,313 | 0 | 0 | 100% |
| 1 | 3 matches | 18, 32 | 82, 149 | 10,746 | 0 | 0 | 100% |
| 1 | 1% loss | 18, 32 | 18, 32 | 19,934 | 0 | 0 | 99.973% |
| 4 | 50 bytes | 18, 32 | 18, 32 | 19,949 | 0 | 0 | 100% |
| 4 | 100 bytes | 18, 32 | 50, 89 | 14,096 | 0 | 0 | 100% |
| 4 | | 19, 32 | 115, 209 | 8,552 | 0 | 0 | 100% |
| 4 | A version every 180 s | 18, 32 | 139, 205 | 7,968 | 0 | 0 | 100% |
| 4 | 2 matches | 20, 59 | 242, 299 | 5,386 | 3,914 | 8 | 100% |
| 4 | 3 matches | 19, 55 | 267, 306 | 4,826 | 4,826 | 237 | 100% |
| 4 | 1% loss | 18, 32 | 115, 209 | 8,545 | 0 | 11 | 99.967% |
| 4 | 3% loss | 18, 32 | 115, 210 | 8,424 | 0 | 133 | 99.611% |
| 4 | A dead frontend | 18, 32 | 115, 209 | 8,539 | 0 | 0 | 100% |
| 4 | One frontend, 1% loss | 19, 51 | 116, 269 | 7,392 | 0 | 1,323 | 96.048% |

- A lost slot costs a long detail four ticks, since its stripe returns only then. With one frontend that makes 15% of them time out.
- With a version every 60 s, 22,161 of 23,232 checks were refused. The scripted store does not pace its versions and these clients have no mirror, so their prefilters
  probably fell behind; the refusals were not examined.
- The later decisions with several matches were not traced. A new version restarts a check that has unsent lookups, which drops the answer in flight.
- In [runs of `load`](time-breakdown.md), 0.5% of the matches time out. A session there can have several at once, which is the likely cause, since one match alone had no timeout here. It was not traced.

## Scan

`bench scan` at 16M records on 32 vCPUs of a Zen 3 (family 25, backend `avx2`), whose host was shared. Old and new ran alternately, and every answer was verified.

| Batch | 384b76a, slots/s | Four stripes, slots/s | Ratio of the medians |
|---|---|---|---|
| 12,288 | 2,272; 2,582; 2,789 | 4,644; 7,694; 6,797 | 2.63 |
| 24,576 | 2,800; 2,394; 2,501 | 5,006; 6,633; 8,565 | 2.65 |

The target is 2.6, and the ratio of the scanned bytes is 3.2. Single pairs range from 1.8 to 3.4.

On a Zen 5, a leaf and 64 keys take at least 53,700 cycles with whole records and 17,600 with a stripe: 50,200 or 14,100 for the rows with two Strassen levels, and 3,500 for expansion and proofs.
That bounds the ratio at 3.05. Separate runs of the benchmark on 8 vCPUs, beside other work, gave 2.4, and could not rank any variants: their order changed from run to run.
The following variants alternated in one process, on a random slice with 3,072 keys and 8 threads, and their answers were compared (`experiments/stripe_scan_switches.patch`). Each figure is the interquartile mean of 20 rounds.

| Variant | Rate |
|---|---|
| Whole records | 0.376 |
| A stripe with two levels, as before | 1 |
| **One level** | **1.036** |
| One level, in blocks of 768 keys | 1.037 |
| One level, with the selection sums formed right after the expansion; in blocks of 768 and 1,152 | 1.023; 1.046 and 1.036 |
| No Strassen level, in blocks of 512 | 0.697 |

The second level's selection sums cost the same for any width, so a row of 288 bytes does not repay them. Only that change is kept, for a ratio of 2.76 on this slice.
The guess that the selections' trip through the L2 cache was the cost is wrong, since forming the sums at once gained nothing.

## Bytes

`experiments/agent_bytes.py` captures ten ticks of a real agent, with a version and a check, in the link profile of 16M records. IPv4 and UDP headers count.

| | Before, calculated | Request and response | MB a day | Target |
|---|---|---|---|---|
| Four stripes | 23.8 | 512 and 2 x 698 | 22.95 | 23 |
| One stripe | 32.3 | 512 and 2 x 1,066 | 31.43 | 31.5 |
| Four stripes, one frontend | Refused | 512 and 2 x 698 | 11.47 | 12 |

| Change | Bytes on each link |
|---|---|
| Datagram counters of 4 bytes | 12 |
| Request header of 31 bytes instead of 47: a ticket with 32-bit fields and a 64-bit tag | 16 |
| Chunk headers of 13 bytes instead of 21, for objects below 16 KiB | 16 |
| The lane has its size beside a usual status of 68 bytes, not beside the largest of 115. A client asks for less while its status is longer | 47 |
| Room for one more chunk header | -13 |

- The last line was a failure first. Without it, a delta of 2.3 KB took 150 s instead of 120 s: the chunk at which a download wraps around spilled into the next tick, and so did one of each later response.
  The unused room of the status had hidden that.
- Version numbers after a declared restore are longer, and key statements add an announcement. With both, and three listed versions, the lane loses an eighth, so a usual delta may take a fifth tick. That is calculated.
- **The aim of 20 MB is out of reach** at this tick. Key, share, the hello and the datagram overhead are 1,555 of a link's 1,992 bytes, and 20 MB allows 1,736. The lane of 224 bytes, which the 125 s need, exceeds the rest alone.
- 18M records need one more level, and 23.5 MB.

## Checking a shorter result

The simulator first accepted any nonempty prefix of the matches, so a client that always stopped at the first record would have passed. It now accepts one only if the check
has expired or met a new version, and the planted bug `first-record-ends-check` tests that. The first attempt required a version newer than the answer's, and failed: a check that restarts on the
newest version collects only its most specific record, since the client is sure of only four slots on it.

Seed 82 then failed on a timeout. A record with the same prefix, in both sub-tables, preceded the true match, so each version needed six slots and kept only four. The decision had been verified in the first.
A false match is rare outside the simulator, which plants them, and the queue reserves no slots for details. The liveness check now accepts a timeout only after a verified decision beside such a record.

With many slots in a request, a restart needlessly gave up the less specific records, and took one round trip for the first chunk and another for the rest. It now collects all records if there is time to do so twice, and reads every stripe at once.

`replay` and `load` accept a shorter result only with stripes and a detail above 50 bytes. They do not know when a client changed its version, so only the simulator checks the cause.

## Open

- One stripe for each worker is not built or measured.
- The capacity on a Zen 5 is not measured. An attempt on 16 vCPUs beside other work, with up to 24% steal time, had under 90% on time in its first step with 384b76a, and under 10% with stripes.
  `bench scan` on 14 threads gave 6,741 and then 2,258 slots/s for 384b76a, and 16,502 with stripes between them. A later run with 8M records on the same CPUs had every slot on time up to 9,000 slots/s, and ended at 10,700 with a lagging generator.
