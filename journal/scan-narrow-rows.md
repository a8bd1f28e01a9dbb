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

## Four stripes

**Problem.** A stripe's rows have 288 bytes. On an idle Zen 5 with all 32 vCPUs, `bench scan` of `58e3eadb` gave 32,878, 31,742 and 31,534 slots/s with four stripes, against 12,426, 12,223 and 12,796
for `384b76a`: **2.65, 2.60 and 2.46 times**, where 2.6 is required, 3.2 the aim, and 3.05 the ideal at the byte rate of whole records. That is about 1.2 TB/s for each vCPU, and 30 machines need 1.3.

**Result.** Stripes are about 1.09 times as fast (the product of the gains below), and whole records 1.05 times. **The aim is missed.**
`bench scan --records 16000000 --threads 8 --batch 6144 --row-ranges 2 --changes 0`, alternately, on 8 vCPUs of a Zen 5 whose other 24 were compiling. Every answer was verified.

| | Slots/s | Times `384b76a` |
|---|---|---|
| `384b76a`, whole records | 3,956; 4,322; 4,214 | |
| `58e3eadb`, four stripes | 11,157; 9,606; 10,812 | 2.82; 2.22; 2.57 |
| Now | 11,306; 12,737; 12,551 | **2.86; 2.95; 2.98** |

On all 32 vCPUs of the idle machine (`--threads 32 --batch 12288 --changes 0`), `06be0f2a` then gave 38,365, 38,152 and 38,077 slots/s, alternating with 13,244, 12,145 and 11,902 for `384b76a`:
**2.90, 3.14 and 3.20 times.** That is 1.44 TB/s for each vCPU, for which `plan` needs 31 machines for 40M browsers.

**Method.** A loaded worker scans one slice of 1,024 leaves of each stripe in a step, with one block of 1,536 keys for each. Variants ran that shape on random slices in separate processes, in random order,
and their answers were compared. A ratio is the interquartile mean of 20 to 60 rounds. Repeated series differ by up to 2%, so the smaller gains are uncertain. No two of the 8 vCPUs shared a core's GFNI units,
so **two scan threads on one core, as on a full machine, are unmeasured.**

### Roofline

Cycles for 64 keys and one leaf. GFNI, AES and shuffles each issue two per cycle, and a 64-byte store takes one. The 8 vCPUs issued 46.9 G GFNI instructions/s, and `58e3eadb` took 28,600 cycles.

| Work | Instructions | At the issue rate | Samples before | With the operands and prefetches below |
|---|---|---|---|---|
| Rows, with one Strassen level | 32,256 GFNI | 16,128 | 66% | 67.5% |
| Table operands, additions to the sums | 336 + 126 stores | Overlapped | 6% | 6.7% |
| Merkle levels 1 to 5 | 3,968 GFNI | 1,984 | 10.4% | 10.6% |
| Expansion, transposition, folding | 1,440 AES, 512 shuffles | 976 | 7.0% | 7.0% |
| Selection operands | 224 stores | 224 | 3.7% | 2.6% |
| Upper Merkle levels, setup and merging | 304 GFNI | 152 | 4.8% | 3.5% |
| Total | | 19,460 | 68% of the roofline | About 74% |

Memory is no limit: a thread reads 1.5 GB/s of the table. The row loop runs at the rate that it has alone beside the same busy siblings. By GFNI instructions, one level gives at most 2.86 times
whole records and two levels 3.22, so **the aim needs the second level at no cost.**

### Kept

| Change | Own effect |
|---|---|
| **One job for the slices of all stripes.** Two threads set up and merge each block instead of all eight | 1.04. With a quarter of the leaves for each thread, as on 32 threads: 1.085 |
| One level forms a pair's selection operands right after its expansion, so the selections of all keys (393 KB) are never stored | 1.01 to 1.02 |
| The Merkle product prefetches those operands; the expansion prefetches only the tree levels that the next keys need | 1.01; 1.006 |
| Bands prefetch their next sums and selections | 1.03 in one series |
| Bands without rows in a tile are skipped | With 150 changed rows in a slice, an overlay costs 1% instead of 4 to 6% |
| The table is prefetched 8 lines ahead instead of 2 | 1.005 to 1.015. **Whole records: 1.045 to 1.06** |
| The five lines above together | 1.01 to 1.03; whole records 1.03; `avx2` 1.01, and 0.99 on whole records |
| Every other panel takes the key tiles in reverse, and so starts with selections that are still in the L2 cache | 1.02; whole records 1.00 |

`avx2` was measured on Zen 5 only.

### Failed

| Attempt | Effect |
|---|---|
| Selections in another basis, with the three remaining sums formed in the row loop (`experiments/in_loop_selection_sums.patch`, on `16171ab5`) | 0.99; with two levels 1.00; whole records 0.98 |
| Two levels, with the changes above | 0.96 to 0.99 of one. The selection operands take 7% and the table's 5% |
| No selection sums, no table sums and cached selections (wrong answers, as an upper bound) | 1.10; with two levels 1.12 |
| No copies of the three selections that are operands as they stand (an upper bound) | 1.00 |
| Embedded broadcasts for the odd groups, and one sum in memory instead of two | 0.98 |
| Runs of 32 groups between the table operands | 0.985 to 1.01 |
| Prefetching the first panel in one burst; 128 groups in a band's product; joining a block only for 24 leaves | 1.00 each |
| Blocks of 768 keys; 1,152; one block for 1,600 or 2,048 keys | 0.96 to 1.01; 0.985; 0.99 |

A stripe with 1,024 keys runs at 0.97 of a full block, one with 512 at 0.89, and one with 448 at 0.83.

**Wrong guesses.** The profile gave the selection sums 4%, but forming them in the row loop cost as much: beside a busy sibling, every instruction counts. Joining a block was taken to cost two leaves, and costs nearer ten.
The table's prefetch distance had been tuned to 2, and is better at 8 on a host whose memory is busy.

**Tests.** `check_runs` in `tests/scan.rs` now also gives each run after the first a slice of its own. It and `every_version_stays_exact_while_another_thread_rebases_its_table` use the new form of `KeyRun`. None was deleted.
