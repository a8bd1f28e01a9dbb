# The scan on all cores

**Problem.** One thread reached 81 to 93% of the `gf2p8affineqb` issue limit, but 32 threads only 47 to 54% of theirs.
Three short 32-thread runs at 16M records were slower than the baseline, commit `ed08816`.

**Result.** Waking the threads was the one large cost that the code could remove: scans of 1 to 4 ms are now 1.2 to 2
times as fast on 32 threads. Long scans run at 0.98 to 1.11 times and stay near 60% of the limit on whole rows and 50% on slices. The
target of 90% is missed, and the plain product cannot reach it on this host: with all vCPUs busy, the innermost loop alone
runs at 77 to 91%.

**Method.** Variants ran alternately in one process on one random slice, with new keys in each of 3 to 21 rounds, and
their answers were compared. Timers in each thread split a scan into phases. A ratio is the median over rounds, against
commit `8ded9b9`; identical code gave 0.93 to 1.14 on 32 threads, and 1.17 to 1.44 on a saturated machine. Most series
on slices sleep 2 ms between scans, as a worker sleeps between ticks. Shapes are records / `k` / keys / threads. Both
machines are 32-vCPU virtual machines on shared hosts, without hardware counters: Zen 5 (`avx512-gfni`) and Zen 3 (`avx2`).

## The roofline

Zen 5, threads released by a barrier and running for 0.7 s, in two series that other programs disturbed near their end.
`experiments/issue_limit.rs` repeats the main columns.

| Threads | GFNI per thread, G/s | With zero operands | Innermost loop from the L1 cache, G/s | Clock, GHz | Reads, GB/s | Updates in place, GB/s |
|---|---|---|---|---|---|---|
| 1 | 4.9, 5.9 | 5.7, 5.4 | 4.6, 5.6 | 2.9, 3.0 | 16, 18 | 11, 16 |
| 8 | 4.9, 5.4 | 5.3, 5.4 | 4.7, 4.3 | 2.8, 3.0 | 106, 114 | 83, 76 |
| 32 | 3.6, 3.6 | 3.6, 3.8 | 3.0, 2.9 | 2.5, 2.7 | 176, 200 | 106, 133 |

Measured for 0.1 s between the scans, the limit was 3.9 to 5.1 G/s per thread, and the innermost loop reached 77 to 91%
of it. The loop has twice the instructions of the limit's, so the likely cause is sibling hyperthreads, which share
dispatch and cannot be controlled from the guest. The earlier figure of 77,250 slots/s at 4M records is 5.1 G/s, the top of this range.

| Where the time went, with rayon's pool | 4M / 1 / 4,096 / 32 | 16M / 13 / 4,096 / 32 | 16M / 13 / 512 / 32 | 1M / 13 / 512 / 32 |
|---|---|---|---|---|
| Expansion and products | 85% | 83% | 52% | 11% |
| Packing keys and merging answers | 6% | 4% | 6% | 5% |
| **Threads outside the kernel** | 9% | 13% | 42% | 84% |
| Of the issue limit | 61% | 48% | 32% | 5% |
| Innermost loop, of the issue limit | 91% | 86% | 80% | 78% |

At `k = 13`, AES and proofs cap a scan at 80% ([scan-narrow-rows](scan-narrow-rows.md)). Inside the kernel it reaches 58
to 61% with 32 threads, as it does with one. Whole rows reach 72% inside the kernel: Strassen's algorithm, which lifts one
thread to the limit, gains nothing when all are busy.

| Hypothesis | Test | Verdict |
|---|---|---|
| Memory bandwidth for the table | Every leaf replaced by one of four cached ones: 1.01 to 1.03 | No |
| Clock under real data | Zero and random operands are equally fast; the clock falls 10 to 14% for the limit too | No |
| A wrong limit | The probe times zero operands for 40 ms, so 32 processes need not overlap | In part: 4.5 to 5 G/s in bursts, 3.6 sustained |
| Caches shared with siblings | Whole rows in blocks of 512 keys without Strassen, whose state fits the L2 cache: 1.05 and 1.11 at 4M, 0.97 at 16M | A little |
| Serial work | The table above | **Yes, for short scans** |
| Page faults | The first scan of a process at 4M / 1 / 4,096 / 32: 7,629 slots/s, then 40,780. The baseline: 30,749, then 33,479 | **Yes, for short runs** |

The last row is the likely cause of the runs that lost to the baseline. With whole rows, 32 threads first touch up to
26 MB each, and a run of one round reports the slower of its two batches. It happens once per process, and a worker with
`k` above 4 has 2 MB per thread, so it was left. Huge pages were not varied again.

## Waking the threads

Each row includes the new merge, which is the second row. Zen 5, with about 2 of 32 vCPUs otherwise busy.

| Variant | 1M / 13 / 512 / 32 | 1M / 13 / 4,096 / 32 | 16M / 13 / 512 / 32 | 16M / 13 / 4,096 / 32 |
|---|---|---|---|---|
| Before, slots/s | 14,471 | 58,779 | 5,410 | 8,334 |
| rayon, one `spawn` per thread, as before | 1.02 | 1.05 | 1.06 | 1.00 |
| rayon, each job spawning two more | 1.22 | 1.06 | 1.05 | 1.04 |
| rayon, `broadcast` | 1.51 | 1.08 | 1.15 | 1.03 |
| Own pool: a binary tree of parked threads | 2.42 | 1.39 | 1.33 | 1.07 |
| The same, threads pinned | 0.66 | 0.65 | 0.39 | 0.67 |

The first column goes from 1.36 to 0.56 ms per scan, and the third from 3.6 to 2.8 ms. With rayon, only half of the
threads had joined the shortest scan when it ended.

The binary tree lost on a saturated machine, where every level waits for a CPU. Not waiting for threads that have not
started did not cure that by itself; four children per thread did. **Chosen:** both.

| Shape | Zen 3, two children | Zen 3, four | Zen 5 shared with builds, two | Four |
|---|---|---|---|---|
| 1M / 13 / 512 / 32 | 1.71 | 2.08 | 1.67 | 1.68 |
| 1M / 13 / 4,096 / 32 | 1.34 | 1.28 | 1.09 | 1.05 |
| 16M / 13 / 512 / 32 | 1.14 | 1.21 | 1.26 | 1.26 |
| 16M / 13 / 512 / 64 | 1.08 | 1.10 | | |
| 16M / 13 / 4,096 / 32 | 1.03 | 0.98 | 0.99 | 1.00 |
| 16M / 8 / 5,000 / 32 | | | 1.14 | 1.07 |
| 4M / 1 / 4,096 / 32 | | | 1.00 | 1.11 |
| 1M / 13 / 512 / 8 | 0.95 | 1.06 | 0.73 | **0.85** |
| 1M / 13 / 512 / 4 | 0.94 | 1.00 | 0.94 | 0.92 |
| 1M / 13 / 512 / 4, nice 5 beside a busy loop on every CPU | 1.00 | 0.95 | 1.05 | 1.16 |
| 1M / 13 / 4,096 / 32, the same | 0.78 | 1.04 | | |

One thread is unchanged: 0.99 to 1.02 on both machines. Workers with 4 to 8 threads gain nothing measurable.

## Merging answers

Threads transposed their sums straight into the shared answers, 16 bytes at a time and under the lock, after the caller
had zeroed them. They now transpose into a private buffer and add it sequentially, and the first thread overwrites. With
the same wake-up, that gives 1.05 at 4M / 1 / 4,096 / 32, 1.04 at 16M / 13 / 4,096 and 1.13 to 1.15 on shorter scans.

## Failed

| Attempt | Effect |
|---|---|
| A lock-free leaf queue, divided in advance (`experiments/lock_free_leaf_queue.patch`) | 0.84 to 1.02 with rayon; with the own pool 0.92 to 1.08 times the locked queue, and down to 0.68 on a saturated machine |
| Merging with `try_lock`, or starting at different chunks | Within the noise |
| The caller scans too | 1.05 to 1.08, against 0.99 to 1.07 without |
| Threads spin for 2 ms before they park | 0.51 to 1.15 on Zen 3, against 0.89 to 1.58 |
| Threads pinned, always or only while they sleep | Within the noise on Zen 3; 0.21 to 1.13 on Zen 5 when always pinned |
| `spawn`, then an empty `spawn_broadcast` to wake the pool | 0.91 to 1.05 |
| Blocks of 256 keys when a thread gets few leaves | 0.94 to 1.03 on Zen 5; 0.92 to 1.45 on Zen 3 |
| Blocks of 512 keys for whole rows | Gains only at 4M on Zen 5 (above); 0.91 to 0.98 on Zen 3 |

**Wrong guesses.** The first was memory traffic from Strassen's 26 MB per thread, but at 16M records blocks of 512 to 4,096
keys are within 7%. The second was a convoy on the leaf queue's locks.

## The final code on an idle Zen 5

`bench scan` against `8ded9b9`, alternating, as ratios of adjacent runs. At 8 threads the new pool is equal or a few percent
slower, and the 0.85 above did not recur. It was kept for its gain on machines of the planned size.

| Shape | Ratios |
|---|---|
| 1M / 13 / 512 / 4 | 1.00, 1.09, 1.02 |
| 1M / 13 / 512 / 8 | 0.93, 0.94, 1.00 |
| 4M / 13 / 512 / 8 | 0.94, 0.96 |
| 4M / 13 / 5,000 / 8 | 0.97, 0.91 |
| 1M / 13 / 5,000 / 8 | 1.01, 0.93, 1.01, 0.98 |
| 4M / 13 / 2,500 / 8 | 1.04, 1.07, 1.03, 0.89 |
| 4M / 13 / 5,000 / 32 | 1.11, 1.11, 1.17, 1.14 |
