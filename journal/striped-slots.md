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

The default of `fleet` is still one stripe. The comparison on real feeds' details, and with a doubled tick, has not been run.

## Scan

`bench scan` at 16M records on 32 vCPUs of a Zen 3 (family 25, backend `avx2`), whose host was shared. Old and new ran alternately, and every answer was verified.

| Batch | 384b76a, slots/s | Four stripes, slots/s | Ratio of the medians |
|---|---|---|---|
| 12,288 | 2,272; 2,582; 2,789 | 4,644; 7,694; 6,797 | 2.63 |
| 24,576 | 2,800; 2,394; 2,501 | 5,006; 6,633; 8,565 | 2.65 |

The target is 2.6, and the ratio of the scanned bytes is 3.2. Single pairs range from 1.8 to 3.4, and [later runs](time-breakdown.md#the-scan-alone) gave 2.2, so the target is not met.

## Bytes

Calculated from the link shapes at 16M records, with IPv4 and UDP headers. No capture of an agent has been made.

| | Bytes a tick | MB a day | Target |
|---|---|---|---|
| One stripe | 11,224 | 32.3 | 31.5 |
| Four stripes | 8,280 | 23.8 | 23 |

Both targets need about 74 bytes less on each of the four links. The unused room of a status is not free: the lane fills it. In `lookup_path/updates.rs`, the last of 8 clients uses
a delta of 2.4 KB after 115 s with stripes, in three updates of three, and the limit is 125 s. So the lane must keep its rate. These estimates leave it unchanged; none has been built:

| Change | Bytes on each link |
|---|---|
| A status that only confirms the client's ticket, unless it renews it | 26 |
| Request fields bounded by their real ranges: ticket, version and object name | 20 |
| Datagram counters of 4 bytes | 12 |
| Variable-length sizes and offsets in chunk headers | 12 |
| Receipts that do not repeat the version | 11 |

## Checking a shorter result

The simulator first accepted any nonempty prefix of the matches, so a client that always stopped at the first record would have passed. It now accepts one only if the check
has expired or met a new version, and the planted bug `first-record-ends-check` tests that. The first attempt required a version newer than the answer's, and failed: a check that restarts on the
newest version collects only its most specific record, since the client is sure of only four slots on it.

## Open

- Long details time out: 0.5% of the matches [at full size](time-breakdown.md), and up to 13% in the [independent check](independent-check-0.3.0.md), both with a version about every six ticks. The target is 0.1%, with a version every ten.
- `plan --stripes 4` uses the constants that were measured with whole records. For 40M clients it finds the sending thread of a worker to be the limit, not the scan.
- `replay`'s checker expects every match, so it reports a result that lacks a less specific match as wrong. `load` accepts that with stripes, whatever the cause.
- A running deployment changes its stripes with its [link profile](link-profile-change.md).
