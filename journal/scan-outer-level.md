# A second level of Strassen's algorithm

**Problem.** The row product is three quarters of a pool machine's CPU time, and the scan reached 72 to 84% of the issue limit. Two levels
of Strassen's algorithm had lost in [panels](scan-panels.md).

**Result.** Full blocks are about 6% faster on Zen 5, and 5 to 11% on Zen 3. **The target of 90% of the limit on all cores is missed.** No idle Zen 5
machine was available, so its figures are CPU time under a load average of 60 to 190 on 32 vCPUs, and its memory traffic with all cores scanning is unmeasured.

| 16M records | `302496a` | Now |
|---|---|---|
| Zen 3, idle, 32 threads, 3,072 keys, alternating runs of `bench_scan`: slots/s | 2,631, 2,706, 2,760, 3,254 | 2,714, 2,995, 3,287, 3,344 |
| The same, percent of the limit before and after each run | 75, 74, 73, 85 | 74, 83, 85, 87 |
| Zen 5, 8 threads, one block on one slice, series of 50 scans: percent | 79, 82, 78 | 83, 84, 81 |
| The same, series of 16 scans | 69, 69, 70 | 70, 82, 75 |
| Zen 5, one thread, 128 leaves, three series | 88, 92, 79 | 92, 94, 84 |

With this kernel, `bench scan` gave 2,965 to 6,050 slots/s on 20 Zen 5 machines of 8 vCPUs, median 3,430. [scan-streams](scan-streams.md) has since changed it.

Narrow rows are unchanged: 0.99 to 1.05 on Zen 3, and 1.01 on Zen 5.

**Method.** Old and new code and a loop at the limit ran in one process, in random order, on a random slice with new keys, and their answers were compared. A ratio
is the interquartile mean over rounds, against the old kernel with a full block. On Zen 5 it is averaged over eight single-threaded processes, which differ by up to
3% each way. Gains of 1% are at the limit of the method.

## Rooflines

A slot is 2^35 bit operations. Proofs and expansion add 5% of that on Zen 5, and two levels leave 76.6% of the rows, so an ideal scan would reach 122% of the limit.

| CPU | Bit operations per cycle | Slots/s per core at 3 GHz | Innermost loop alone, percent of that (`experiments/tile_shapes.rs`) |
|---|---|---|---|
| Zen 5 | 8,192 | 715 | 80 to 90, beside other programs |
| Zen 4 | 4,096 | 358 | No machine |
| Zen 3 | 2,048 | 179 | 86 to 89 |

Zen 3 is as near its limit as Zen 5 is; its instructions do a quarter of the work. On Zen 5 a scan now spends 80% in the innermost loop, 4% in its calls and additions, 4% in
Merkle products, 3.5% in the expansion, 3% in selection sums, 2% in setting up panels and 2% in merging.

## Kept

| Change | Own effect |
|---|---|
| **An outer level whose 7 products run one after another**, each with its own accumulators. The L2 cache holds one product's selection sums, as before | Zen 5, 1,536 keys: 1.05. By leaves per thread: 0.98 at 8, 1.01 at 16, 1.03 at 32. Zen 3, 3,072 keys: 1.07 to 1.08 |
| Winograd's form inside, with answers in another basis and products chained in registers: 7 additions to memory instead of 12, and 4 table sums instead of 5 | 1.006; 1.02 to 1.09 at 512 keys, with the next two lines |
| Prefetching the Merkle sums during the expansion | 1.008 |
| One row per leaf for the Merkle levels above it, instead of 16 | From 1.4% of the samples to 0.7% |
| No chains for `avx2`, whose two lookup tables fill the L1 cache | Zen 3: 1.02 to 1.045. With chains, one level was 4 to 6% slower than the old kernel |

The cost is working memory: about 8 MB per thread instead of 4. The outer level needs whole register tiles in each product, so a block of
1,409 to 1,536 keys has it and one of 1,280 does not.

## Failed

`experiments/strassen_levels.rs` has the row product alone, in percent of the limit; `experiments/outer_level_switches.patch` has the kernel's variants.

| Attempt | Effect |
|---|---|
| Both levels in one panel, with 1,024 or 2,048 keys and six blockings | 67 to 84, against 85 to 92 for one level. With every operand cached 103, and with one addition per product 114 |
| Three levels in one panel | 36 against 80 |
| The outer level with 1,024 keys; 2,048; 3,072 | 0.95 to 1.01 of the old kernel; the others equal 1,536 keys |
| A 4x4 register tile, which has 6% fewer instructions | 74 to 80 against 88 to 91 |
| `avx2`: a 4x2 tile, which is 1 to 8% faster by itself | 0.86 to 0.95 |
| `avx2`: half a stripe for all keys, then the other half | 0.95 to 1.04 |
| Unrolling the loop twice, with half the prefetches | 1.00 |
| Prefetching a call's accumulators, or the next call's selections, to the L1 cache | 0.99 to 1.00 |
| Prefetching the next product's selections; padding their strides | 0.99 to 1.01 |

**Wrong guesses.** The additions to memory looked like 3 to 5% in the profile, but removing five of twelve gained under 1%; the samples there are probably the loop's own
backlog. Fewer instructions per product were expected to help beside a busy sibling, but no tile shape did so consistently. Chains were first tuned only on Zen 5, where `avx2`
lost 1%; its L1 cache has 48 KB, and that of Zen 3 32 KB.
