# Scan kernel results

Commit `8f18a9b` against the tag `baseline`, run alternately. Every answer was verified against the Merkle roots.

```sh
cargo run --release -p blindlist-scan --example bench_scan -- RECORDS BATCH THREADS BACKEND DATA_SHARDS SECONDS
cargo run --release -p blindlist-scan --example bench_coding -- 16000000
```

`blindlist bench scan` runs the same function. A slot is both keys of a lookup, with proofs, against all `k` data
slices. Each figure is the median of the runs' median batches, with the range of those medians in parentheses.

The **issue limit** is the measured `gf2p8affineqb` rate times 512 bytes, divided by the bytes of the rows. It leaves
out the proofs, which are 3.6% more work for whole rows. The **probe** is the design's prototype kernel on 2^20 x 256
bytes, without proofs; it reports the best of four batches.

## Zen 5, one vCPU

AMD EPYC family 26, a virtual machine with 32 vCPUs, Rust 1.95. The host was shared and the machine was busy with
other builds and tests. A busy sibling hyperthread costs up to 45%, which explains the wide ranges.

**1M records**, five runs. The issue limit was 12,490 slots/s (12,380 to 12,740).

| Backend | `k` | Batch | Slots/s | Of the limit | Baseline |
|---|---|---|---|---|---|
| `avx512-gfni` | 1 | 4,096 | 10,078 (7,129 to 11,580); fastest batch 12,607 | 81% (57 to 93); 101% | 7,863 (7,185 to 9,298) |
| | 1 | 512 | 9,989 (6,437 to 10,442) | 80% | 7,762 (5,075 to 9,147) |
| | 8 | 4,096 | 9,066 (7,002 to 9,147) | 73% | 5,391 (4,718 to 6,890) |
| | 8 | 512 | 6,792 (5,428 to 9,574) | 54% | 6,150 (4,172 to 7,131) |
| | 13 | 4,096 | 8,007 (7,014 to 8,715) | 64% | 5,392 (4,620 to 5,617) |
| | 13 | 512 | 7,707 (7,182 to 8,503) | 62% | 5,134 (4,630 to 5,695) |
| `avx2-gfni` | 1 | 4,096 | 4,424 (3,237 to 5,420) | | |
| | 13 | 512 | 3,741 (2,147 to 3,875) | | |
| `avx2` | 1 | 4,096 | 2,510 (2,173 to 2,694) | | |
| | 13 | 512 | 1,495 (1,396 to 1,747) | | |
| `portable` | 1 | 128 | 168 (116 to 217) | | |

**Peers**, on the same vCPU between those runs, over 2^28 bytes.

| Code | What was timed | Per second |
|---|---|---|
| Probe | Expansion and scan | 9,165 (7,588 to 10,358) |
| M4RI 20200125 (Debian), the faster of `mzd_mul` and `mzd_mul_m4rm` | Only the product, 4,096 x 131,072 x 8,192 bits, counted twice for a slot | 1,062 (1,047 to 1,096) |
| dpf-cpp `14bafa2`, `-O3 -march=native`, its fastest `answer_pir` | `EvalFull8` once, then 8 stores of 2^20 x 32 bytes; answers checked | 78 (75 to 98) |

**16M records**, three runs. The issue limit, measured once per run, was 707, 809 and 674 slots/s.

| `k` | Batch | Slots/s | Of that run's limit | Baseline |
|---|---|---|---|---|
| 1 | 4,096 | 649, 649, 666; fastest batch 762 | 92%, 80%, 99% | 431, 528, 455 |
| 13 | 512 | 415, 482, 405 | 59%, 60%, 60% | 277, 271, 247 |

## Zen 5, four vCPUs

1M records, three runs. The all-busy issue limit of the four was 46,700 slots/s. The other vCPUs were in use, so there
is no figure for all 32.

| | Slots/s | Of the limit | Baseline |
|---|---|---|---|
| `k = 1`, batch 4,096 | 33,614 (25,653 to 34,188) | 72% | 24,145 (22,950 to 26,081) |
| `k = 13`, batch 512 | 20,181 (17,978 to 20,515) | 43% | 13,234 (10,610 to 13,850) |
| Probe | 24,866 (22,306 to 27,396) | 53% | |

With a busy loop on one of the four, whole rows fell from 32,059 to 24,518 slots/s (22,272 to 27,521), which is 76% where
88% of the CPU remained. A descheduled thread keeps its run of leaves until its next time slice. The probe's best batch
was then 20,755, and its worst 14,868.

Claiming the next leaf early, so that the first leaf of a run is prefetched too, gave 1.02 at `k = 13` and was not kept.

## Zen 3, which has no GFNI

AMD EPYC family 25, 32 vCPUs running nothing else, backend `avx2`, commit `8c61c4b`, three runs. The baseline has only
the portable kernel there: 145 slots/s (112 to 154) at 1M records.

| Records | `k` | Batch | 1 thread | 32 threads |
|---|---|---|---|---|
| 1M | 1 | 4,096 | 1,952 (1,890 to 1,964) | 30,455 (30,155 to 31,409) |
| 1M | 8 | 512 | 1,533 (1,355 to 1,537) | |
| 1M | 13 | 4,096 | | 21,854 (19,441 to 21,981) |
| 1M | 13 | 512 | 1,389 (1,305 to 1,471) | 7,977 (7,089 to 8,474) |
| 16M | 1 | 4,096 | | 2,447 (2,283 to 2,449) |
| 16M | 13 | 512 | | 1,352 (1,323 to 1,418) |

32 threads give 16 to 20 times one thread per byte, as expected if the vCPUs are the hyperthreads of 16 cores. The
exception is 512 keys at 1M, where a thread gets 4 leaves per scan. Workers that small should have few threads.

## Around the scan

16M records, 13 + 3 coding, Zen 5, median of 7. The slice has 172 MB.

| Operation | Time |
|---|---|
| Generate a key pair | 0.95 µs |
| Decode 16 or 13 shard answers | 0.6 µs |
| Decode and name a wrong shard | 2.0 µs |
| Encode a parity slice, 4 threads | 146 ms |
| Load a slice | 131 ms (worst 432) |
| Copy a slice and apply 250 changes | 20 ms (worst 405) |

## aarch64

The tests of `blindlist-dpf`, `blindlist-scan` and `blindlist-client` pass under qemu-user 7.2, with Rust 1.94 (the newest
cross toolchain available) and `--ignore-rust-version`. Speed was not measured.

## Against the targets

| Target | Result |
|---|---|
| At least 0.8 times the probe | Met: 1.10 |
| One core at 90% of the issue limit | Only with whole rows and an idle sibling. The medians are 81% at 1M and 92% at 16M |
| Past the issue limit | Not shown. The fastest batch equals it, which is about 4% above it once the proofs are counted |
| The same for the workers' shapes | Missed: 54 to 73%, and 79% in the fastest batch. At `k = 13` the expansion takes 23% and the proofs and padding 11% on top of the rows, and [Strassen](scan-strassen.md) does not pay |
| All cores at 90% | Missed on four shared vCPUs (72%); not measured on a whole GFNI machine |
| `avx2` at twice the best public code (0.22 times the probe) | Met for whole rows: 2.4 times M4RI, 0.27 times the probe. At `k = 13` it is 1.4 times M4RI |
