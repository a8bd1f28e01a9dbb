# Stored sums

**Problem.** Whole records are scanned near the issue limit ([scan-outer-level](scan-outer-level.md)), so only fewer multiplications can make them faster. A prototype that stores the table's operands
of two bilinear schemes gained 1.34 times on one thread, and 1.17 to 1.28 on 32. The targets were 1.3 times in `bench scan` and 1.25 times on a running cluster; below 1.15 there, the worker keeps its kernel.

**Result: not adopted.** The kernel gains 1.15 to 1.23 times on a Zen 5 with 12,288 keys, and 0.98 to 1.10 with 3,072. In a running cluster, a worker with a deadline of 5 s and 6.5 times the memory evaluated
**1.06 to 1.10 times** the keys with its best settings. Striped rows, the default of `fleet`, lose. The kernel, the worker and their tests are in [experiments/stored_sums](../experiments/stored_sums/README.md).

**No idle machine was available.** The Zen 5 figures (family 26) are from 8 vCPUs of a virtual machine whose other 24 were compiling, with shared caches, memory and probably cores.
The Zen 3 (family 25) had 32 vCPUs, which its host kept waiting for 19 to 37% of the time. So each comparison alternates in one process, or runs both sides at once. All are by wall time.

## Design

The keys, the groups of a leaf and the row's stripes are each cut into 4 parts and multiplied by a scheme of rank 47 (**one level**), or into 8 parts with Strassen's 7 around it (**two levels**).

| Question | Choice | Why |
|---|---|---|
| Division among threads | One queue. A task expands one block of keys for a tile of 64 leaves and writes its selection operands to memory, or multiplies a few products for all keys | Each table operand is then read once for the whole batch |
| Merkle levels, overlays, leftover stripes | The existing `BlockScan`, with a plan that has no row product | One copy of the logic for all backends and versions |
| Patching | A patch marks its leaves stale. The rebase recomputes them slice by slice, outside the slice's write lock. A scan that finds stale or locked sums uses the rows | Building, patching and falling back are one mechanism, and no scan can read a stale sum |
| Memory check | The scrub recomputes a leaf's sums and compares them, the padding included | No checksum that could go stale |

## Roofline

On the 8 vCPUs, `experiments/issue_limit.rs` gave 5,500 slots/s at 16M records for the instruction, 4,570 for the innermost loop, and 80 GB/s of reads.
For each key and leaf, the sums move `size × (256 + 2^20 / keys)` bytes: the selection operands twice, and a share of the table.

| Kernel | Multiplications | Slots/s of the loop alone | Size, in tables | MB for a slot, with 3,072; 6,144; 12,288 keys |
|---|---|---|---|---|
| Today: two Strassen levels in the cache | 0.766 | 5,970 | None | 2.9 |
| One level | 0.734 | 6,230 | 2.94 | 7.2; 5.1; 4.1 |
| Two levels | 0.643 | 7,110 | 5.14 | 12.6; 9.0; 7.2 |
| Two levels and one in the cache | 0.562 | 8,130 | 5.14 | The same |

Two levels can therefore gain 1.19 times, plus the few percent that today's kernel spends on its sums. In profiles with 6,144 keys, their products take 75 to 79% of the time, and **writing the operands takes 11 to 12%,**
which is most of what the second level saves. At 16M records they need 28.7 GB by calculation, against a limit of 28.

## The kernel

Ratios to today's kernel on one slice: the median of the rounds, with the quartiles for Zen 5, and three runs for Zen 3. Today's kernel gave 1,754, 4,086 and 1,600 to 1,900 slots/s.

| Levels, keys | Zen 5, 3 threads, against 1,536 keys | Zen 5, 8 threads, against 6,144 | Zen 3, `avx2`, 32 threads, against 3,072 |
|---|---|---|---|
| One, 3,072 | 1.09 (1.04-1.09) | 0.99 (0.95-1.02) | 0.84; 1.02; 1.02 |
| One, 6,144 | 1.16 (1.09-1.17) | 1.03 (0.99-1.07) | 0.94; 0.98; 1.04 |
| One, 12,288 | 1.12 (1.09-1.17) | 1.06 (1.01-1.09) | |
| Two, 3,072 | 1.10 (1.07-1.14) | 0.98 (0.93-1.05) | 1.00; 1.03; 1.05 |
| Two, 6,144 | 1.21 (1.20-1.26) | 1.09 (1.07-1.15) | 1.23; 1.21; 1.25 |
| **Two, 12,288** | **1.23** (1.21-1.28) | **1.15** (1.08-1.18) | **1.14; 1.45; 1.27** |
| Two and one in the cache, 12,288 | | 1.03 (1.00-1.12) | 1.14; 1.45; 1.27 |

In the first column, today's kernel itself gains 1.06 from 6,144 keys. Three other series of the second gave 1.09, 1.09 and 1.25 for the bold row.

`bench scan --records 4000000 --batch 12288 --threads 8 --changes 0 --row-ranges 1`, alternately and with every answer verified, gave 16,049, 14,307 and 17,262 slots/s for `384b76a`,
and 16,669, 18,607 and 18,403 with two levels: **1.04, 1.30 and 1.07 times.**

| Change | Own effect on Zen 5 |
|---|---|
| One stored level | 1.03 with 6,144 keys, 1.06 with 12,288 |
| The second stored level | 0.99 with 3,072 keys, 1.06 with 6,144, 1.08 with 12,288 |
| One or two levels in the cache, by the existing `StrassenProduct` | 0.90 to 0.97. It reads the operands from memory without overlapping them with products |
| Three key vectors in the L1 cache and the table streamed, instead of the reverse | None within the noise |
| The Strassen sums of the selections formed first, in the L1 cache | Writing the operands: from about 12% of the samples to 11%. The stores bound it |
| A block keeps its state between tiles, instead of adding its answers after each | About 2% of the samples. But only one thread can then expand each block |
| Tiles of 32 or 128 leaves | 0.96 to 1.04 |

The prototype, run right afterwards with two levels and 6,144 keys, was 1.23 times as fast as the first version, and 1.03 times as fast as the final one. These are single runs.

### Striped rows

| Keys of one stripe | 1,536 | 3,072 | 6,144 |
|---|---|---|---|
| Zen 5, 8 threads, first version: one level; two | 0.78; 0.54 | 0.90; 0.64 | 0.95; 0.73 |
| The same with `avx2`, in five noisy rounds | 0.97; 0.97 | 1.09; 1.16 | 1.00; 0.99 |
| Zen 3, 32 threads, range of three runs: one level; two | 0.52-0.59; 0.33-0.36 | 0.57-0.78; 0.44-0.48 | 0.73-0.88; 0.59-0.62 |

The selection operands cost as much as for whole records, and there is 28% of the row to save on. The last row also lacks parallelism, since a few blocks of keys must feed 32 threads.

## The running worker

`compare_workers.py` gives both operators more slots than they can evaluate, with a version of 300 changes every 20 s. Only one worker has sums. The table has 4M records, so that 3 threads
have batches near those of 14 threads at 16M. The other worker is the same program without sums, with the kernel of `384b76a`. No answer was wrong or stale.

| Threads, deadline | Sums | Keys in a step, without; with | Keys/s, without; with | Ratio (range of the 10 s samples) |
|---|---|---|---|---|
| 3, 5 s | One level, blocks of 6,144 | Not logged | 5,159; 4,734 | 0.92 (0.89-0.98) |
| 3, 5 s | Two levels, blocks of 6,144 | 3,072; 6,144 | 4,705; 4,298 | 0.91 (0.89-0.94) |
| 3, 5 s | Two levels, blocks of 12,288 | 3,072; 12,288 | 5,204; 5,519 | 1.06 (1.02-1.08) |
| 2, 5 s | The same | 1,536 to 3,072; 11,872 | 3,534; 3,854 | 1.09 (1.06-1.12) |
| 2, 5 s | The same again | 2,624; 12,288 | 3,666; 4,035 | 1.10 (1.06-1.17) |
| 2, 3 s | The same, limited by the deadline | 1,536; 6,272 | 3,609; 3,793 | 1.05 (0.98-1.11) |

- **The deadline is not the obstacle on a Zen 5.** At 5 s, the steps of 3 threads had all 12,288 keys. A Zen 3 worker of 14 threads [evaluates](time-breakdown.md) up to 1,400 keys/s, so its longest rotation of 3 s has 4,200, where the sums gain under 1.2 even alone.
- **The worker loses a part of the kernel's gain.** In the second row it got 2.17 vCPUs against 2.34, with all 8 busy: a preempted thread delays a whole tile, whereas today's threads steal its leaves.
  For equal CPU time that row would be 0.99. Two threads each avoid that contention. The rest was not traced. Slices of 250 leaves also pay the start and the end of a pass four times as often as at 16M.
- An overloaded worker's rate is an upper bound of its capacity. With rotations of 2 s it has less room to queue than the other.
  And only one of the two workers used the memory bandwidth of the sums.

**Not measured:** `capacity.py`, 16M records, 32 threads of a Zen 5, and updates of 300,000 changes. A slice of 512 leaves took 1.2 s to build on 8 threads, page faults included.

**Wrong guesses.** Unpaired runs of the prototype suggested that one level gains 1.2 to 1.3 times from its simpler loop alone; alternating in one process gave 1.03 to 1.16. The loop order and the loads of the selection sums
were expected to gain 10% together, and gained about 1%.

**What could change the result:** overlapping the operands' stores with the products could give up to 1.12 times more, and a machine with twice the memory bandwidth for each core would need fewer keys. Neither helps stripes enough.

No test or scenario of the workspace was changed.
