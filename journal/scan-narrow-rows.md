# Where the time goes on narrow rows

**Problem.** Workers scan 79-byte rows (`k = 13`) or 128-byte rows (`k = 8`), and reached 54 to 62% of the
`gf2p8affineqb` issue limit there, against 81% on whole rows.

**Result.** The changes below add 1 to 4% on one thread, and more when threads compete for cores. The rest of the gap
is work that the issue limit leaves out, and the sibling hyperthread. Nothing that was tried removes either.

**Method.** Variants ran alternately in one process on a shared Zen 5 host, on a quarter or all of one slice of 16M
records, and their answers were compared. A ratio is the median over adjacent scans. Identical code gave 0.99 to 1.02
on one thread, so gains of 2% or less are at the limit of the method. Some variants were separate builds, each compared
with the previous kernel. The virtual machine has no hardware counters.

## The roofline

Cycles for 64 keys and one leaf at `k = 13`, 16M records. GFNI, AES and shuffles each issue two per cycle. The measured
columns are `perf` samples by basic block, in a run at 66% of the limit.

| Work | Instructions | At the issue rate | Measured | Share |
|---|---|---|---|---|
| Rows, 1024 / 13 columns: the issue limit | 10,082 GFNI | 5,041 | | |
| Rows, padded to 80 columns | 10,240 GFNI | 5,120 | 5,420 | 71% |
| Merkle levels | 468 GFNI | 234 | 320 | 4% |
| AES rounds 1 to 9: 8 leaf blocks and 1 tree node | 1,296 AES | 648 | 610 | 8% |
| First and last round, corrections, transposition | 144 AES, 512 shuffles | 328 | 460 | 6% |
| Tree path and control masks | | | 260 | 3% |
| Folding the selection | | | 175 | 2% |
| Loading and storing accumulators, stripe setup | | | 310 | 4% |
| Packing keys, merging answers, the driver | | | 95 | 1% |
| Total | | 6,330 | 7,650 | |

So the roofline with AES and proofs is **80% of the issue limit at `k = 13` and 86% at `k = 8`**. If AES and shuffles
overlapped perfectly with GFNI, it would be 94% and 96%. The fastest twentieth of scans reaches 67 to 71% and 72 to 78%.

The row loop takes 17 cycles per iteration in that run and up to 19.6 in others, instead of 16. It has 68 vector
operations, loads included. The likely cause is that a busy sibling takes dispatch slots, since the AES loop, which
needs half as many per cycle, keeps its full rate. The siblings were other tenants' and could not be controlled.

The issue limit belongs to a physical core. Two hyperthreads that both scan share it, so **each can reach at most 47 to
48% of it**. Size workers by cores, not by vCPUs.

## Kept

| Change | Own effect |
|---|---|
| Work stealing, leaf by leaf, instead of guided self-scheduling | 4 pinned threads: 1.01 at 512 keys, 1.02 at 3,000 keys (`k = 8`), 1.035 at 1M records. Unpinned on a loaded machine, where they got 2.7 cores: 1.04 and 1.41 (14 pairs). 8 threads on 4 vCPUs: 1.13 |
| 16 AES states in a loop over the rounds, with the seed and correction added to the last round key | The rounds run at the issue rate. 1.01 to 1.02 against 4 states |
| One prefetch per iteration where one covers the stride | 1.00 to 1.04 |
| No call and no indirect jump per stripe (`array::map` was not inlined) | Those blocks had 2.5% of the samples; the gain was within the noise |
| `avx2`: prefetch of the next leaf's first stripes and Merkle nodes | 1.015 |
| `avx2`: nibbles split once in the expansion, and a 2x4 tile | With the previous line, 1.01 to 1.10 on Zen 5, typically 1.03; 1.00 on whole rows. On Zen 3 the fastest batch is 1,476 slots/s before and after |
| All, one thread, `avx512-gfni` | 1.01 to 1.04 |

Guided self-scheduling gave a thread an eighth of a 4-thread scan in its first claim, which then waited whenever the
thread did. Each later claim also began with a leaf that was not prefetched, and a walk from the tree's root.

Split nibbles exposed a bug that the property tests caught. Key vectors that only pad Strassen's parts held arbitrary
bytes, which cancel only if the product is linear, and `pshufb` is not linear in indices above 15. They are now zeroed.

Huge pages by themselves give 1.06 to 1.07 at `k = 13`: without them the final kernel ran at 0.95 and 0.965 times the
previous one, instead of 1.02.

## Failed

| Attempt | Effect |
|---|---|
| Strassen on four key vectors right after their expansion, with each leaf's table sums shared by the block (`experiments/narrow_strassen.patch`) | `k = 13`: 0.92 at 512 keys, 0.94 at 1,024. `k = 8`: 0.93 at 512, 0.97 at 1,024, 0.98 at 2,048 |
| The same without forming the table sums, and without any sums (wrong answers, as upper bounds) | `k = 13`: 1.04, and 1.05 to 1.07. `k = 8`, no sums: 1.08 |
| Every stripe read from the L1 cache (an upper bound) | 1.03 at `k = 13`, 1.06 at `k = 8` |
| Prefetching the stripe from the L2 to the L1 cache | 1.00 to 1.03; not kept |
| Half or a quarter of a leaf at a time, for a smaller L1 footprint | 0.97 to 0.99, and 0.94 to 0.95 |
| Embedded broadcasts for 2, 4 or 6 of 8 columns | 1.00, 0.98, 0.94 |
| Row loop unrolled twice | 1.00 |
| Folding in a separate pass, three levels at a time, in place or not | 0.97 to 0.99; its stores no longer overlap with AES |
| Blocks of 512 keys instead of 1,024 | 1.00 at `k = 13`, 1.01 to 1.04 at `k = 8`; not kept, since it doubles the memory traffic |
| Threads merging their answers in different orders | 1.005 |
| `avx2`: lookup tables for 16 to 64 groups at a time | Within the noise on Zen 5, and on Zen 3 (32 and 64) with 1 and 32 threads |
| `avx2`: one level of Strassen at `k = 13` | 0.90 |
| `avx2`: selection in the L1 cache and tables streamed | 1.01 |
| `avx2`: tables built with 3 shuffles per word instead of 3.5 | Still 8% of a scan; kept because it is shorter |

A table sum costs 6 cycles per vector, 12% of a scan at 512 keys, which is more than the products save. It writes 1.25
times the leaf to the L2 cache.

## Not built

- **AES inside the row loop.** The rounds are 8% of a scan, and [scan-overlap](scan-overlap.md) measured that
  interleaving hides under half of that with an idle sibling and nothing with a busy one.
- **The selection as the matrix operand.** The 8 bytes of a matrix must still be 8 keys' bits for the same 8 rows,
  while an AES block is 128 rows of one key, so a transposition remains. With `vpermt2b` it takes 128 shuffles instead
  of 512, which saves 2.5% of a scan. But a vector then holds 8 keys and 8 groups, so the accumulators and their
  traffic, now 2 to 4%, grow eightfold.
- **Scaling over 8 or more cores with GFNI** was not measured: only four vCPUs were available.

**Wrong guess.** Every loop ran at about 4 instructions per cycle, which suggested a limit on instructions. Embedded
broadcasts remove up to a sixth of them and gained nothing, so a load seems to cost the same whether it is fused or not.
