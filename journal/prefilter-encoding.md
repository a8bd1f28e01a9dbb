# Prefilter encoding

## Problem

At 16M records the 40-bit prefixes take 36 MB at best, and a client has 50 MB in total and 0.1% of a core (300 ms per
five-minute delta). One Elias-Fano array cannot be updated without a second copy, 72 MB. A delta of 10,000 changes must fit
40,000 bytes, a mismatching delta must change nothing, and the digest must not depend on the history.

## Blocks

The set is partitioned by leading bits into Elias-Fano blocks, each with its own allocation and digest. The block count is a
function of the prefix count, so the representation is canonical and a simulator's filter has one block. Crossing a power
of two repartitions in one pass that frees old blocks as it goes.

`measure_table client 16000000`, alternately, three runs each, on a Zen 5 machine shared with other jobs. Memory is the
peak of a process that loads the filter and applies 48 deltas of 10,000 changes.

| Mean block length at most | Encoded (MB) | Peak memory (MB) | Per delta (ms) | `contains`, unlisted (ns) |
|---|---|---|---|---|
| 256 | 36.76 | 45.7 | 35, 34, 30 | 453, 456, 468 |
| **1,024** | 36.28 | 41.8 | 61, 58, 62 | 342, 305, 349 |
| 4,096 | 36.14 | 41.2 | 109, 91, 96 | 479, 483, 550 |

All three meet the CPU budget. 1,024 has the fastest lookup and leaves 8 MB for the rest of the client. Smaller blocks were
expected to make lookups faster and did not, probably because the block directory grows to 1.5 MB. Heap fragmentation was the
other concern: after 48 peak deltas, memory was 1.3 MB above its level after loading.

The first encoder ORed each field into memory: 76, 74 and 81 ms per delta. Keeping the current word in a register gave 61,
58 and 62 ms. Loading showed no gain above the noise (173 to 270 ms before, 219 to 387 ms after). 4,000,000 unlisted hashes
gave 58 matches; the expectation is 58.2.

`sucds` was not tried: it has no in-place update either, and its serialization would become part of a signed format.

## Rollback

10,000 changes touch 46% of the blocks, so staging new blocks until the digest is known would take 16 MB more and exceed
the budget. A delta is instead applied as a symmetric difference, which is its own inverse: after a digest mismatch the same
operation runs again, and the canonical representation guarantees identical bytes.

## Delta

| Encoding of 10,000 changes at 16M | Only additions (bytes) | Half removals (bytes) |
|---|---|---|
| Plain 5-byte prefixes (computed) | 50,000 | 50,000 |
| Elias-Fano of the changed prefixes (computed) | 35,800 | 35,800 |
| Rice code of the changed prefixes | 35,258 | the same distribution |
| **Rice code of added prefixes and of the ranks of removed ones** | 35,258 | 26,467 |
| Entropy | 35,193 | 26,401 |

The client already has the removed prefixes, so their rank identifies them in 13 bits instead of 29. The result is within
0.3% of the entropy, headers included, which leaves nothing for an arithmetic coder.

## Popular sites

The first plan was to ship the full hashes of the records that share a prefix with a popular site. The filter instead
ships the popular hashes that are unlisted but would match. An attacker who lists many collisions with one site then costs
32 bytes once, not 32 bytes each, and "no match" overrides the prefix set only for a hash that each store has looked up in the
table. In both designs the server needs the table when the popular list changes, which is why
`PrefilterState::apply_delta` takes it.

Exemptions are bounded only by the popular list: 2^20 of them would take 34 MB. By chance there are about 15, and each
further one requires getting a ground URL listed.
