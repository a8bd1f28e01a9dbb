# Three key vectors, and the table as streams

**Problem.** [Two levels of Strassen's algorithm](scan-outer-level.md) left the scan at 70 to 84% of the issue limit, against an ideal of 122%.

**Result.** Full blocks are 5 to 7% faster on Zen 5, and about 2% slower on Zen 3. **90% of the limit on all cores is not shown:** no idle Zen 5 machine was
available, so its figures are from 4 vCPUs of a machine with a load average of 30 to 170. Zen 3 misses it, and Zen 4 is unmeasured.

| Percent of the limit by CPU time, 16M records | `16a3948` | Now | Ratio |
|---|---|---|---|
| Zen 5, 4 threads, 512 leaves, 3,072 keys | 89, 90, 93 | 93, 95, 100 | 1.054, 1.060, 1.067 |
| The same, 1,536 keys in three versions, overlays of 750 changes | 82, 86, 79 | 88, 91, 85 | 1.057, 1.057, 1.072 |
| Zen 5, one thread, 128 leaves, 1,536 keys | 97 | 102 | 1.055 |
| Zen 5, 4 threads with 16 leaves each | 76 | 82 | 1.076 |
| Zen 5, 512, 576, 768, 1,024 and 1,280 keys | | | 1.01, 0.98, 1.02, 1.02, 1.08 |
| Zen 3, idle, 32 threads, 1,024 leaves, 3,072 keys, without the prefetch of selections | 82, 84 | 81, 83 | 0.984, 0.980 |
| `k = 13`, 512 keys, both processors | | | 0.98 to 1.01 |

Before the last change below, alternating runs of `bench_scan` on 32 Zen 3 vCPUs gave 2,579, 2,563 and 2,718 slots/s for the old code (74, 74 and 72% of
the limit), and 2,723, 2,623 and 2,832 for the new (74, 72 and 80%). In one process the same code had ratios of 0.96 to 1.00.

**Method.** `experiments/compare_scans` links several versions into one program, which runs them and a loop at the limit in random order and compares their answers.
A ratio is the interquartile mean of 12 to 200 rounds. Gains of 1% are at the limit of the method. The prototype is `experiments/stream_switches.patch`.

## Where the time went

Removing work from the old kernel, with wrong answers, gained 6% for the table sums, 5% for selections from the L1 cache, 3% for the additions to memory,
and 1% for a cached table; together 13%. These figures are too high if zero operands raise the clock.

Beside a busy sibling, the samples in the loop fall on every eighth instruction, which suggests that dispatch is the limit and not the execution ports.
A scan with overlays now spends 74% in the innermost loop, 9% on table operands and additions, 4% on selection operands, 4% in Merkle products, 3% in the expansion,
2% in bands and setup, and 2% in merging.

## Kept

| Change | Own effect on Zen 5 |
|---|---|
| All 7 table operands of the next panel are formed together, one group after every 8 iterations | 1.00 to 1.02. It replaces two kinds of sums and their prefetch queue |
| **A 3x8 register tile** in assembly, with 2 of its 24 sums in memory | 1.03. The loop alone: 1.01 with an idle sibling, up to 1.10 with a busy one |
| Strassen's parts are ranges of stripes instead of alternate stripes, so that a stream has 256 KB instead of 8 | 1.015 |
| Selections with a constant stride, for the hardware prefetcher | 1.02 against chunks of 1 KB |
| **About 10 scalar instructions per group** instead of over 100, with constant strides and one bounds check per panel | 1.10; 1.03 against the prototype's 35 |
| A table prefetch 2 lines ahead | None: 0.976. 1 line: 0.99. 3 lines: 0.994. A whole panel: 0.96 of 8 lines |
| Two levels from 1,280 keys | 1.04 there, and 0.97 to 1.01 on Zen 3. 1.00 at 1,024 keys, 0.94 at 768 |
| An overlay's levels above a leaf take one row per leaf instead of 16 | 1.007 with three versions |
| A prefetch while selection operands are formed | 1.012 and 0.994. Zen 3: about 1.015, between separate series |
| AVX2 reverses the order of the products in every other panel | Zen 3: 1.02 and 1.04 |

An odd key vector is now padded to a pair instead of multiplied by itself, which removes a code path and costs 2% at 576 keys.

**The cost on Zen 3.** A panel has one stripe of each half, where `avx2` had four, so its 688 KB of selections come from the L3 cache four times as often.
The reversed order recovers about half of that loss. Wider panels for that backend would need a second form of the operand writer.

## Failed

| Attempt | Effect |
|---|---|
| **A third level**, as 49 outer products, with 3,072 keys | 0.90 to 0.97 of two levels. Sums have 2.9 terms instead of 1.7, and forming the selection operands takes 8% instead of 3%. With that step removed it was only equal |
| Blocks of 2,304 keys; 3,072; 4,608 | 1.00; 0.93; 0.90 |
| Forming operands only between products; two groups every 16 iterations; prefetches and loads alternately every 4 | 0.88; 0.96; 0.985 |
| Prefetching selections in the loop; table operands; a product's own sums | 0.94; 0.98 to 1.00; 0.98 |
| `prefetcht1`; `prefetchnta`; `prefetchw` for the sums | 0.93; 1.00; 0.99 to 1.01 |
| Padding the pairs' stride; computing the sums' address before the loop | 1.00 to 1.01; 1.00 |
| The loop alone, unrolled 8 times with the operand work spread over it | 0.89 to 0.93 of the rolled loop, probably because its loads lose their stride |
| The loop alone, against 2x8: 2x12; 3x7; 4x5; 4x4; embedded broadcasts in 4 of 8 columns | 1.01 to 1.03; 1.01 to 1.06; 0.98 to 1.05; 0.88 to 0.98; 0.92 to 1.01 |
| Zen 3: prefetching selections in the loop; blocks of 1,536 keys; a table prefetch 6 lines ahead | 0.95; 0.99; 1.00 |

**Not built.** A table stored in an alternative basis would save a sixth of the operands' loads and a third of their stores, an estimated 2%, and change every reader of a slice.
Lookups beside GFNI use [the same ports](scan-overlap.md), and add instructions.

**Wrong guesses.** Scalar instructions were assumed to be free beside the vector loop: the first clean version had bounds checks and variable strides, and was 3% slower
than the old kernel. A 3x8 tile had been ruled out for lack of registers, but a sum in memory costs only one store per iteration.

## Whole machines

With whole rows and 16M records, 20 Zen 5 machines of 8 vCPUs scanned 3,099 to 5,509 slots/s, 4,480 on average. A Zen 3 scanned 2,623 to 2,832 slots/s on 32 vCPUs.
The limit of a Zen 4 is 358 slots/s per core at 3 GHz, but none was available.
