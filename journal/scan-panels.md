# Whole rows on all cores

**Problem.** Pool workers scan whole rows with 1,000 to 5,000 keys on all vCPUs, where the kernel reached 60 to 75% of the
issue limit ([scan-all-cores](scan-all-cores.md)). Each thread kept up to 26 MB, cleared and merged it in every pass, and
read the table three to nine times for Strassen's sums.

**Result.** With 32 threads on an otherwise idle Zen 5 machine, a scan of one slice of 16M records is 1.03 to 1.24 times as fast, and
reaches 72 to 84% of the limit. **The target of 90% is missed.** Zen 3 gains 1.06 to 1.18 times. With up to 6 threads
on Zen 5 there is no gain beyond the noise, and one thread with 4,096 keys, which had two levels of Strassen, gave 0.92 to 1.02.

Alternating runs of `bench scan` against release 0.1.0 settled nothing, because other tenants took up to two thirds of both
hosts: the issue limit itself varied threefold. On Zen 3 at 16M records and 32 threads, old and new gave 2,244 and 2,328, 902 and 850,
and 2,234 and 992 slots/s with 1,024 keys; and 1,997 and 2,407, 937 and 866, and 1,128 and 1,064 with 4,096. Only the first pair had its CPUs.

**Method.** Old and new code and a loop at the issue limit alternated in one process on a random slice, and their answers
were compared. Figures are percent of the limit, medians of 3 to 11 scans. They count CPU time unless they say otherwise,
because the Zen 5 machine was usually oversubscribed. Identical code differed by up to 5 points, and the first variant after
the limit's loop, usually the old code, is up to 4 points slower. The table below therefore ran both in both orders.

| Keys, Zen 5, idle, three series | Before, wall time | After, wall time | After, CPU time |
|---|---|---|---|
| 1,024 | 64 to 72 | 72 to 83 | 78 to 88 |
| 2,048 | 67 to 73 | 76 to 84 | 80 to 90 |
| 4,096 | 71 to 77 | 77 to 82 | 80 to 85 |

## Rooflines

A slot is 2^35 bit operations at 16M records. Proofs add 3.7% and the expansion 2 to 3%; one level of Strassen saves 12.5%.

| CPU | Limit | Bit operations per cycle and core | Slots/s per core at 3 GHz | Measured limit per vCPU, 32 busy |
|---|---|---|---|---|
| Zen 5 | 2 `gf2p8affineqb` of 512 bits | 8,192 | 715 | 505 to 740 |
| Zen 4 | 1, as two halves | 4,096 | 358 | No machine was available |
| Zen 3 | 2 `vpshufb` and 2 `vpxor` of 256 bits | 2,048 | 179 | 98 to 121 |

So Zen 3 cannot get near Zen 5: its 78 slots/s per vCPU were already 70% of its own limit. The innermost loop alone reaches 88%
there and 93% on Zen 5. With all vCPUs busy a Zen 3 thread reads 35 GB/s from 3 MB, 12 GB/s from 6 MB and 4 GB/s from memory.

## Kept

| Change | Own effect |
|---|---|
| Panels: all 7 products use a few stripes while they are cached, and add straight to the answers. Blocks of about 1,024 keys | Zen 5, 32 threads, 2,048 keys: 79 to 87, 72 to 76 and 84 to 83. Smaller blocks alone: 74 to 78 and 79 to 79. Zen 3: none |
| The top segment multiplied for many leaves at once, a panel's sums contiguous, and all its prefetches inside the loop | Measured together: Zen 5 from level with the old code to 80 against 87 |
| `avx2`: tables built for two words at a time, 7 instructions per word instead of 12 | About 1.05, together with the previous line. They still take 6% of a scan, limited by the shuffle ports |
| `avx2`: blocks of 3,072 keys, panels of 8 stripes, tiles of one leaf | 85 against 80 with 1,536 keys and 4 stripes |
| `avx2`: VAES, on Zen 3 | 1.03 to 1.07 at `k = 13` from 512 keys; within the noise on whole rows |
| No test for the second prefetch inside the loop | 3 of 76 instructions; not measured by itself |

On narrow slices, deferring the top segment gave 0.92 to 1.03 times the old code in short scans (`k = 13`, 1M records, 512 keys,
4 threads), so they multiply it with each leaf as before, which gives 0.98 to 1.07. An overlay of one row per leaf costs its keys 4 to 6% there.
On Zen 3, still with the deferral, they gave 0.97 to 1.18 from 512 keys, and 0.91 to 1.05 below.

## Failed

| Attempt | Effect |
|---|---|
| Two levels of Strassen in panels | Zen 5: 65 to 75 against 87, and still 83 against 87 with every operand cached. Zen 3: at best equal; tables, sums and additions to the answers take 24% of its time |
| Blocks of 2,048 keys on Zen 5 | 77 against 87: the selection sums leave the L2 cache |
| `avx2` with 3.6 MB of selection sums instead of 1.8 | 52 against 71: they leave the L3 cache |
| Strassen at 128 and 256 keys | 45 against 70, and 71 against 79; equal at 384 |
| `prefetcht1` or `prefetchnta` for the table | Within the noise. No prefetch: 66 against 81 |
| One prefetch for two cache lines | 24 against 43 at `k = 13` and 128 keys |
| `avx2`: table sums formed while building the lookup tables | 1.014; not worth another unsafe loop |
| Threads merging from different chunks, or joining a block only for 12 leaves | 0 to 3 points of wall time, within the noise |
| Register tiles 4x4 and 4x5 with AVX-512; 2x6, 6x2 and 8x1 with AVX2 | -2 to 1%, and 0 to 14% (typically 3%), in the loop alone |
| Classic Four Russians on Zen 3, loop alone, without building its tables | Against `vpshufb`: 4 bits 0.71 to 0.82, 5 and 6 bits 0.92, 8 bits from the L2 cache 0.79 to 1.06 |

**Not built.** Stored table sums would take 1.75 times the memory and its bandwidth, to save about 2% on Zen 5. Passes do not overlap:
waking the threads and waiting for the last tile leave 3 to 6 points between CPU time and wall time.

**Wrong guesses.** The design assumed that memory traffic was the limit. With the table, the sums and the selections all
replaced by cached ones, it gained only 1 to 5 points: beside a busy sibling, the count of instructions matters more.
The first test of 8-bit Four Russians showed 1.5 times `vpshufb`, because earlier tests had masked its indices to a few values.
