# Two, four or eight records per row

## Problem

A wider row fills the cuckoo table further and spreads the cost of key expansion and Merkle nodes over more bytes, so
the scan is faster. But the client downloads two whole rows from each operator in every tick. The goal is the most
browsers per server core at the 30 s tick, within 1.7 MB an hour per client.

## Method

`CELLS_PER_ROW` in `blindlist-table/src/geometry.rs` selects the width, its load limit and the suite number; nothing else
had to change. `experiments/records_per_row.sh` builds all three and runs the measurements below, on a Zen 5 machine that
other jobs kept saturated. The full test suite has run only with 4, whose fixtures and sizes it holds.

The first attempt timed the builds one after another, in CPU time. That was useless: the other hyperthread's load moved
one build from 4,066 to 7,365 slots/s, and one pair at 16M suggested that 8 is 63% faster than 4. Running the three builds
at the same time on one vCPU gives ratios that repeat within a few percent.

## Results

| | 2 per row | 4 per row | 8 per row |
|---|---|---|---|
| Load at the first failed insertion, 3 seeds each at 1M and 16M | 89.4-89.6% | 97.9-98.0% | 99.75-99.77% |
| Load limit | 87% | 95.4% | 98% |
| Table at 1M; 16M | 295 MB; 4.71 GB | 268 MB; 4.29 GB | 264 MB; 4.18 GB |
| Slices at 16M, 8 + 2; 13 + 3 | 6.34; 6.44 GB | 5.57; 5.62 GB | 5.33; 5.35 GB |
| Slots/s, 1M, 8 + 2 | 4,991 / 5,538 / 5,194 | 6,547 / 7,044 / 6,665 | 7,285 / 8,058 / 7,506 |
| Slots/s, 1M, 13 + 3 | 4,373 / 4,485 / 3,085 | 6,046 / 6,133 / 4,104 | 6,661 / 6,694 / 4,613 |
| Slots/s, 16M, 8 + 2 | 322 / 290 / 283 | 399 / 354 / 367 | 453 / 419 / 422 |
| Slots/s, 16M, 13 + 3 | 262 / 244 / 245 | 344 / 334 / 343 | 396 / 370 / 382 |
| Share at 1M; 16M (bytes) | 2,240; 2,496 | 3,136; 3,392 | 5,120; 5,376 |
| `fleet` request; response at 1M | 803; 3 x 980 | 739; 4 x 977 | 707; 6 x 1,063 |
| `fleet` request; response at 16M | 931; 3 x 1,067 | 867; 4 x 1,042 | 835; 7 x 935 |
| `fleet` MB/hour at 1M; 16M | 0.93; 1.02 | 1.15; 1.24 | 1.75; 1.83 |
| Client µs per slot in `reference`, 1M | 30.8 / 30.1 / 30.6 | 33.9 / 33.7 / 35.9 | 41.6 / 39.7 / 37.5 |
| Client µs per slot in `reference`, 16M | 34.6 / 35.7 / 33.1 | 37.9 / 39.4 / 36.5 | 42.9 / 44.2 / 38.7 |

Slots/s is for one vCPU that scans every slice, parity included, in batches of 1,024, with every answer verified. The
figures at one position in a row come from the same run.

## Decision

Four stays. At 16M with 8 + 2 coding:

- **Eight** scans 14 to 18% faster, but its 1.83 MB an hour is over the limit even with the 400-byte lane, and frontends
  decode and encrypt 58% more share bytes. On paper, 11 fragments per share would give 1.73 MB, still over. It complies from
  a 33 s tick; four matches that with a 38 s tick, at 0.98 MB an hour. Eight is the better choice where
  the tick is fixed and client bytes do not matter.
- **Two** saves 18% of the client's bytes and loses 18 to 23% of the scan rate. Four with a 37 s tick has the same bytes
  and serves over 50% more browsers per core than two at 30 s.

## Not built

- A load limit of 97% for four would shrink the table by 1.6%. It leaves a third of the margin to the first failure and
  changes every geometry.
- The last 22 bytes of a cell are always zero, since a record has at most 234. Leaving them out would save 8.6% of the row
  bytes in the scan and 176 bytes of each share. The service is specified, and compared with others, at 256 bytes a record.
