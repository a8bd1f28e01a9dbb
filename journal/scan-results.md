# Scan kernel results

Commit `781c258` against the baseline, commit `ed08816`. A slot is both keys of a lookup, with proofs, against all `k` data slices.

```sh
cargo run --release -p blindlist-scan --example bench_scan -- RECORDS BATCH THREADS BACKEND DATA_SHARDS SECONDS
cargo run --release -p blindlist-scan --example bench_coding -- 16000000
```

`blindlist bench scan` runs the same function, and verifies every answer against the Merkle roots. For the first two
tables, the versions were instead linked into one program. They scanned the same random slice alternately with new keys
in each run, their answers were compared, and the time was multiplied by the `2k` slices of a slot.

The **issue limit** is the `gf2p8affineqb` rate of one vCPU, measured before each run, times 512 bytes and the threads,
divided by the bytes of the rows. It leaves out AES and proofs. With them, the roofline is 80% of it at `k = 13` and 86%
at `k = 8` ([scan-narrow-rows](scan-narrow-rows.md)).

## Zen 5

AMD EPYC family 26, a virtual machine with 32 vCPUs, Rust 1.95, threads pinned. The host was shared and the machine was
busy with other builds and tests, which explains the wide ranges. Rates are slots/s: the median run, then the slowest
and the fastest. The ratio is the median over adjacent runs, and is more reliable than the ratio of the medians.

Backend `avx512-gfni`:

| vCPUs | Records | `k` | Batch | Runs | Slots/s | Issue limit | Of the limit | Baseline | Ratio |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 1M | 1 | 4,096 | 15 | 8,777 (5,937 to 11,052) | 11,124 | 79% | 6,035 (4,882 to 7,606) | 1.45 |
| 1 | 1M | 8 | 2,048 | 108 | 5,815 (3,973 to 6,722) | 11,088 | 52% | 4,464 (3,506 to 5,108) | 1.31 |
| 1 | 1M | 13 | 512 | 701 | 7,438 (2,475 to 9,041) | 12,345 | 60% | 4,566 (1,900 to 6,524) | 1.50 |
| 1 | 1M | 13 | 4,096 | 76 | 5,248 (4,275 to 6,493) | 10,782 | 49% | 3,658 (2,882 to 4,082) | 1.45 |
| 1 | 16M | 1 | 4,096 | 3 | 443 (435 to 600) | 669 | 66% | 310 (309 to 483) | 1.41 |
| 1 | 16M | 8 | 1,024 | 24 | 515 (472 to 568) | 773 | 67% | 368 (302 to 415) | 1.40 |
| 1 | 16M | 8 | 10,000 | 4 | 487 (478 to 539) | 765 | 64% | 355 (253 to 385) | 1.40 |
| 1 | 16M | 13 | 512 | 56 | 433 (221 to 522) | 757 | 57% | 263 (137 to 343) | 1.55 |
| 1 | 16M | 13 | 4,096 | 13 | 431 (371 to 522) | 774 | 56% | 305 (217 to 336) | 1.50 |
| 4 | 1M | 1 | 4,096 | 27 | 30,376 (21,072 to 35,287) | 47,968 | 63% | 23,614 (19,864 to 26,482) | 1.30 |
| 4 | 1M | 8 | 2,048 | 235 | 22,690 (7,142 to 29,352) | 45,445 | 50% | 16,571 (3,880 to 22,765) | 1.34 |
| 4 | 1M | 13 | 512 | 1,054 | 19,270 (2,904 to 27,149) | 45,222 | 43% | 13,639 (1,087 to 19,042) | 1.41 |
| 4 | 16M | 1 | 4,096 | 5 | 2,869 (2,496 to 3,050) | 3,233 | 89% | 2,196 (2,105 to 2,350) | 1.31 |
| 4 | 16M | 8 | 1,024 | 62 | 1,738 (1,199 to 1,996) | 2,919 | 60% | 1,227 (978 to 1,469) | 1.42 |
| 4 | 16M | 8 | 10,000 | 8 | 1,547 (1,378 to 1,805) | 2,952 | 52% | 1,103 (985 to 1,240) | 1.43 |
| 4 | 16M | 13 | 512 | 175 | 1,550 (710 to 2,039) | 2,858 | 54% | 1,031 (712 to 1,320) | 1.49 |
| 4 | 16M | 13 | 4,096 | 22 | 1,549 (1,131 to 1,776) | 3,049 | 51% | 1,032 (842 to 1,199) | 1.48 |

The 16M whole-row figure for one vCPU has only three runs: 435, 443 and 600. The previous commit's kernel had 428, 575
and 607 beside them, and 92% of the limit on a quieter host.

The AVX2 backends on one vCPU. The baseline has only the portable kernel for such CPUs, at about 150 slots/s at 1M.

| Backend | Records | `k` | Batch | Runs | Slots/s | Of the 512-bit limit |
|---|---|---|---|---|---|---|
| `avx2` | 1M | 1 | 4,096 | 9 | 2,295 (1,818 to 2,485) | 19% |
| `avx2` | 1M | 13 | 512 | 3 series | 1,262, 1,499, 1,115 | 10 to 12% |
| `avx2` | 16M | 8 | 1,024 | 11 | 104 (80 to 113) | 14% |
| `avx2` | 16M | 13 | 512 | 35 | 97 (56 to 109) | 12% |
| `avx2-gfni` | 16M | 13 | 512 | 39 | 198 (129 to 232) | 26% |

M4RI, run before each of the three series, gave 943, 968 and 835 slots/s.

The **probe** is the design's prototype kernel on 256-byte rows, without proofs. It ran three times, in its own process,
within minutes of the runs above. Each figure is the best of four batches, with the worst in parentheses, so it is not
comparable with a median.

| vCPUs | Bytes of | Batch | Slots/s |
|---|---|---|---|
| 1 | 1M records | 4,096 | 9,035 (7,014), 9,116 (8,906), 8,547 (6,712) |
| 1 | 16M records | 1,024 | 575 (518), 503 (488), 574 (535) |
| 4 | 1M records | 4,096 | 23,153 (22,558), 35,603 (33,282), 34,475 (29,406) |
| 4 | 16M records | 2,048 | 2,290 (1,933), 2,410 (1,524), 2,356 (1,673) |

## Peers

One Zen 5 vCPU over 2^28 bytes, in an earlier series with commit `8f18a9b`. The scan then gave 10,078 slots/s (7,129 to
11,580) on whole rows, `avx2` 2,510 (2,173 to 2,694), and the issue limit was 12,490.

| Code | What was timed | Per second |
|---|---|---|
| Probe | Expansion and scan | 9,165 (7,588 to 10,358) |
| M4RI 20200125 (Debian), the faster of `mzd_mul` and `mzd_mul_m4rm` | Only the product, 4,096 x 131,072 x 8,192 bits, counted twice for a slot | 1,062 (1,047 to 1,096) |
| dpf-cpp `14bafa2`, `-O3 -march=native`, its fastest `answer_pir` | `EvalFull8` once, then 8 stores of 2^20 x 32 bytes; answers checked | 78 (75 to 98) |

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

Commit `781c258` is not measurably faster there. At 1M records, `k = 13` and 512 keys, one thread gave 1,436, 1,433 and
1,241 slots/s, against 1,230, 1,331 and 1,134 before, with the same fastest batch. With 32 threads and 8,192 keys it gave
19,739 to 21,818 against 16,386 to 21,508, and at `k = 8` 22,014 to 27,062 against 24,803 to 26,094.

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
| At least 0.8 times the probe | Met on whole rows: at 1M the median run is 0.97 times the probe's best batch |
| One core at 90% of the issue limit | Only with whole rows and an idle sibling. The medians are 79% at 1M, and 66% to 92% at 16M in two series |
| Past the issue limit | Not shown. The fastest runs on whole rows equal it |
| The same for the workers' shapes | Missed: 56 to 67% at 16M, where AES and proofs cap it at 80 to 86%. [Strassen does not pay](scan-narrow-rows.md) |
| All cores at 90% | Missed on four shared vCPUs: 89% on whole rows at 16M, and 51 to 60% for the workers' shapes. Not measured on a whole GFNI machine |
| `avx2` at twice the best public code (0.22 times the probe) | Met for whole rows: 2.4 times M4RI, 0.25 times the probe. Missed at `k = 13`: 1.3 to 1.5 times M4RI |

## The series of release 0.1.0

Slots/s as the median and range of three to five runs that alternated with the baseline. The docs have the later series.

| Records | Threads | Shape | This system | Baseline | Issue limit | Of the limit |
|---|---|---|---|---|---|---|
| 1M | 1 | Whole rows | 11,365 (10,456 to 12,393) | 8,322 (8,009 to 9,137) | 12,256 | 93% |
| 1M | 1 | 13 slices, batch 512 | 7,658 (7,218 to 8,006) | 4,568 (4,560 to 5,559) | 12,070 | 63% |
| 1M | 1 | Whole rows, `avx2-gfni` | 4,929 (3,462 to 4,950) | 175, portable | | |
| 1M | 1 | Whole rows, `avx2` | 2,045 (1,775 to 2,542) | 175, portable | | |
| 16M | 1 | Whole rows | 616 (588 to 646) | 476 (411 to 502) | 761 | 81% |
| 4M | 32 | Whole rows | 36,513 (32,933 to 36,968) | 33,659 (18,020 to 34,018) | 77,250 | 47% |
| 16M | 32 | Whole rows, one run of 6 s | 10,360 | 9,615 | 19,300 | 54% |
