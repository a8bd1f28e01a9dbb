# One table for all versions

**Problem.** A pool worker holds 4.4 GB, and two or more versions are live most of the time. A copy per version doubles
the memory and halves the batches. Patching went byte by byte, and wrote each upper Merkle node into every leaf below it.

**Options.** Only the last was built; the costs of the others are estimates.

| Option | Cost |
|---|---|
| Patch a copy of each leaf during the scan | A copy costs about as much as 64 keys, and versions cannot share Strassen's table sums |
| A second pass over the differences | Every key is expanded twice: 3% before any product |
| Multiply each changed row within its own group of 8 | 8 times the work for sparse changes |
| **Gather the changed rows' selection bits into dense groups** | One instruction per changed row and key vector, and a dense product |

Two details decide the cost. A change affects one record, so each record's 256 columns are a band with its own list of rows.
And a product loads and stores all of its sums, so a band is multiplied only when it has collected 64 groups.

**Result.** Additions to a list of 16M records, for one of its four slices. The times are medians of 7 on Zen 3
(`examples/bench_coding.rs`). The scan's loss is for keys that all use the overlay, with synthetic patches of 5,800 and
175,000 rows, against the same scan without one.

| Additions | Rows | Overlay | Create it | Patch in place | Loss on Zen 5 (11 series) | On Zen 3 (3 series) |
|---|---|---|---|---|---|---|
| 10,000 | 5,797 | 16 MB | 7 ms | 11 ms | 5% (-3 to 8%) | -1 to 6% |
| 300,000 | 149,925 | 68 MB | 47 to 58 ms | 110 ms | 12% (8 to 18%) | 4 to 13% |

A count of instructions predicted 2% and 7%. The rest is probably the sums' cache misses; it was not profiled.
Half of the small overlay is the top segment, which is dense because every change reaches the root.

**Conversion.** Rows and words are converted 8 by 8 with word-sized swaps, leaf by leaf on rayon's pool. For 1.1 GB on Zen 3:

| Operation | 32 threads | 1 thread |
|---|---|---|
| `load` | 57 ms | 516 ms |
| `read_encoded` | 343 ms | 570 ms |
| `encode` | 161 ms | 1,200 ms |
| `write_encoded` | 130 ms | 510 ms |

**A trap.** Reading a slice back sees one copy of each upper node, but scans read all. A check against the Merkle root
alone would miss a flipped bit in the others, so `has_consistent_copies` compares them.

## The cost of a second version in use

**Problem.** On 60 machines with four stripes, a worker's mean `speed` fell from 5,700 to between 4,650 and 5,200 keys/s
at about the first update, and did not recover. `bench scan --changes 750` seemed to show a much smaller cost.

**Result.** The loss is real and belongs to the scan. Each version in use pads its keys to vectors of 64 in every
stripe, and its overlay has a cost for each leaf even with one key. Below the capacity a stripe's batch has only a few hundred
keys, so 0.7% of the sessions on another version cost up to 19%. With full batches a second version costs 8 to 10%.
The one attempt here raised no capacity; [scan-phases](scan-phases.md) has since removed the padding. `bench scan` hides the padding, since its runs are whole vectors.

**The fleet's samples.** The fall began at 145 to 150 s, before the first update and before new sessions joined. That is
one tick after the first sessions received a renewal with the same content, and so when their first keys used it. From
then on the five sampled load generators nearly always had two or three versions, often with under 1% on the second.
The backlog rose from 110 to 270 ms while the load rose by 8%, and the scan threads kept their 6.3 vCPUs.

**The kernel** (`experiments/compare_scans/version_mix.rs`). One thread on Zen 5 scans one slice of a stripe of 16M
records. The overlays are synthetic, for 750 additions. Times are relative to one version, in 32 to 128 rounds, and vary by
up to 5% on the busy host. The second figure is with the patch below.

| Keys of the stripe | 256 | 512 | 1,024 | 1,472 |
|---|---|---|---|---|
| One version | 1, 1.03 | 1, 0.95 | 1, 1.00 | 1, 0.99 |
| All on an overlay | 1.08, 1.07 | 0.99, 1.01 | 1.03, 1.03 | 1.04, 1.04 |
| 0.7% on a version without an overlay | 1.13, 1.05 | 1.04, 1.01 | 1.04, 1.00 | 1.06, 1.02 |
| 0.7% on an overlay | 1.19, 1.10 | 1.07, 1.02 | 1.05, 1.02 | 1.10, 1.00 |
| 99.3% on an overlay | 1.19, 1.09 | 1.10, 1.03 | 1.08, 1.03 | 1.09, 1.04 |
| 40% on an overlay | 1.10, 1.07 | 1.07, 1.04 | 1.06, 1.03 | 1.08, 1.06 |
| 39.3% and 0.7% on two overlays | 1.31, 1.18 | 1.18, 1.07 | 1.11, 1.05 | 1.12, 1.08 |

**The attempt** (`experiments/version_lanes.patch`) gives each 128-bit lane its own AES keys and masks the overlays by
lane, so that a version is padded to 16 keys. The scan's and the worker's tests and the simulator's pool tests pass with it.

**Real processes** (`experiments/version_mix.py`): 8M records, 1,000 additions, two threads for each worker. One
operator's worker had the patch, in run 2 the other's. The second figure is again with the patch. Other work loaded the host,
so only the two figures of a cell share their conditions. In run 1 not even those do, as the workers kept their CPUs.

| Sessions | Figure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| One version, 4,200 to 4,400 keys/s | `speed` | 6,362, 5,393 | 3,817, 3,710 (overloaded) | 5,297, 5,207 |
| 0.7% on a second one | `speed` | 5,854, 5,457 | 4,468, 4,656 | 4,604, 4,907 |
| Overload, one version | Keys/s | 6,592, 5,436 | 5,646, 5,536 | 5,313, 5,208 |
| Overload, 0.4% on a second one | Keys/s | 5,764, 5,268 | 4,658, 4,797 | 4,931, 4,862 |
| Overload, 39% on a second one | Keys/s | 5,623, 6,269 | 4,680, 4,500 | 4,877, 5,005 |

In runs 2 and 3 the patch gains 4 to 7% below the capacity, nothing in overload (-4 to 3%), and loses 2% with one
version. So it is not applied.

**Wrong guesses.**

- That padding explains the loss at the capacity. The patch removes three quarters of it, and gains only in the kernel's benchmark.
- That the estimate of the speed is at fault. In overload it is within 5% of the evaluated keys, which fall too.
- That the base matters: one that most keys do not use adds at most 3 points.
  The other suspects do not fit either. Probes use the versions of the clients' keys. Workers still had
  88% of their memory in huge pages after the update. The fleet's speed did not fall further with later updates.

**Two suspects that do not explain it.** `version_mix.rs` compared three builds in thread CPU time, on a busy Zen 4, in 64 to 256 rounds. Equal builds differ by up to 3%. Neither change is applied.

| Suspect | Test | Result |
|---|---|---|
| `Batch::has_room` lets the most urgent key start a vector beyond a stripe's 1,536 keys, which splits the stripe into two blocks | Blocks of up to 2,048 keys | At 1,600 keys one block is 1 to 2% faster than two. A key costs 235 µs there in two blocks, and 238 µs at 1,472 keys |
| An overlay's band of ancestors stores 8 equal rows for every leaf, 2.8 KB, which each block of keys reads | Leaving the band out, which gives wrong answers and an upper bound | 2 to 3% for mixes with an overlay at 256 keys, and nothing measurable at 1,472 and 1,600 |

**Not measured,** and no profile was taken:

- The patch's round keys take 22 cache lines for each vector instead of 6, and are not prefetched. That may be its 2%.
