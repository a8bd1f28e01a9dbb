# Large updates under load

**Target.** 99.9% of the slots on time at 85% of the capacity, during three updates of 300,000 changes in a row to 16M records. `384b76a` had 89.7% at 90% load, with small workers.

## Where the time goes

The first guess was the patch jobs. In a profile of all nodes during updates (Zen 3, 8M records, 150,000 changes, four stripes), the largest function of the workers' table thread had 0.25% of the samples.
That run's load generator was not recorded, so it gave no share of slots on time. The lasting cost is the **overlay**. `bench scan --records 2000000 --batch 6144 --threads 8 --changes N`
gives half of the keys a second version. On Zen 5, in slots/s, two runs each:

| Changes | Equal at 16M | Whole records | Cost of a key with the overlay | Four stripes | Cost |
|---|---|---|---|---|---|
| 0 | 0 | 27,335; 29,571 | | 59,504; 60,397 | |
| 37,500 | 300,000 | 25,811; 28,104 | +12%; +10% | 46,873; 47,845 | +54%; +52% |
| 112,500 | 900,000 | 25,035; 23,462 | +18%; +52% | 48,374; 41,599 | +46%; +90% |

The table is full here, which gives the most cuckoo moves. The Merkle nodes' part of an overlay does not shrink with the row, which explains the stripes' cost.
A pool at 85% has 18% to spare. So with stripes it is overloaded whenever a third of the keys use an overlay, and real clients are split between versions for minutes.
Pacing, staggering and a lower weight cannot help with that, since every worker has the same keys' versions.

## Changes

| Change | Effect |
|---|---|
| With stripes, the version that clients move to gets a **copy** of the slices, in the memory that is planned for a second table | Its keys have no overlay. Its pass is separate, so a split population has smaller batches |
| Base and copy take turns: one that clients have left moves to the newest version before they arrive. The choice is made every second instead of every ten | Consecutive updates find their slices ready |
| A large difference is applied to a copy of each slice, which is swapped in (since replaced, see below) | No scan waits for the patching under the slice's lock |
| Patches are verified on one thread instead of all | The scan keeps its CPUs, and the version is held later |
| A save of the base yields to a pending large rebase | It no longer delays that rebase by its whole duration |
| Stores and the publisher check a row against the tree of whole records only. The stripes' row hashes are checked against their parents | By count, 21 instead of 41 BLAKE3 compressions for a row in the periodic check, which is their work between versions |

Only the first has a measured gain of its own: the cost in the table above. The others were not measured one by one.

| Option | Why not |
|---|---|
| A second *table* for each large update | The third update in a row finds no room, and a resize would evict a table that clients use. A copy can be dropped at any time |
| Dense Merkle nodes for each version, with only the rows in the overlay | By count a third of the cost, in a tenth of the memory, but it changes the kernel's loop nest |
| Route each version to the workers whose base it is | A control loop across the pool, and no help for a small one |
| A lower priority for the table's thread | On a machine with many CPUs it would slow patching tenfold for nothing |

## Results

`experiments/large_updates.py --records 2000000 --changes 37500 --stripes 4 --tick-seconds 4 --capacity 15000`, on Zen 5: an eighth of the target's table and updates, with full details and one
worker of two vCPUs for each operator. The capacity is the rate of `bench scan`. A ramp passed 14,328 slots/s and was not continued. One run each, with no wrong answer:

| At 12,750 slots/s | Before (`306c3021`) | After |
|---|---|---|
| On time | 99.892% of 750,752 | 100% of 789,928 |
| The worker's largest backlog | 1.6 s | 0.7 s |
| CPU seconds of both workers' table threads and thread pools | 14 | 18 |
| The three updates are saved; the last is in use | 23 s; 40 s | 21 s; 42 s |

The later commit also has other changes, among them cheaper links. **The overlay is not the only cause:** before, the backlog peaked in the seconds before a version was held, so during its verification.
The sessions of `load` change version together, which keeps an overlay in use for at most ten seconds.

**With whole records the copy was a loss.** The same run with `--stripes 1 --capacity 7000` (the rate of `bench scan`, without a ramp) had 100% of 255,792 slots on time before, with a backlog of
up to 1.4 s, and 98.55% of 285,576 after. The misses lasted six seconds, while the table thread made copies and rebased on one of the worker's two CPUs. So only striped tables get a copy now.
Whole records keep the other changes, and **that combination has not been measured.**

## A quarter of the size

`large_updates.py --records 4000000 --changes 75000 --tick-seconds 4 --capacity 11500`, on 8 vCPUs of a Zen 5 whose other 24 were compiling. Each operator had one worker of two vCPUs, which has the table and
the updates per vCPU of a worker of eight at 16M records. **With stripes the target is missed.** No answer was wrong.

| Load, slots/s | Commit | On time before the updates | During them | CPU seconds of both workers' table threads |
|---|---|---|---|---|
| Four stripes, 9,775 | `58e3eadb` | 87.2% | 90.96% | 41 |
| | Now | 100%; 100% | **99.38%; 98.19%** | 23; 27 |
| Four stripes, 12,200 | Now | 97.4% | 81.9% | 29 |
| Four stripes, 11,300 | With only the faster scan and hash | 91.8% | 80.1% | 39 |
| Whole records, 3,315 | Now | 100% | **100%** | 16 |

**The capacity is not a stable figure on that host.** `bench scan` gave 10,300 and 14,400 for such a worker, and the one ramp passed 13,300, after which 85% of that failed without any update. So 11,500 is a choice
between those, and 3,900 for whole records is that divided by the ratio of the scans. The load was more than 85% of what `58e3eadb` could serve. Time allowed one or two runs of each kind instead of three.

In both runs, most misses fall into the ten seconds after the first update is held. All sessions then move to it at once, so the keys have an overlay while the table thread, which is then a quarter of this worker,
probably makes the copy. On eight vCPUs that thread is 6%, but it works four times as long.

### Cheaper overlays and patches

For one slice of 1,024 leaves of a stripe and 150,000 changed rows, which is about what 300,000 changes give at 16M records. Conversions are on one thread.

| Change | Own effect |
|---|---|
| **From 32 changed rows per leaf on, an overlay has all nodes of Merkle levels 1 to 5.** A scan adds them to a copy of the leaf's own once for each block, so no key multiplies both. The gather of the other bands is unrolled | Keys with the overlay cost 16% more instead of 27%; with whole records 8% instead of 15%. At 15 rows per leaf it gains 1.5%, and at 7 it loses 1.5%. With a fifth of the keys on the overlay it gains 1%. It takes 32 MB for a slice, where those bands took about 14 |
| A rebase patches in place, leaf by leaf on all CPUs, instead of in a new copy of each slice | Clearing new pages falls from 35% of the table thread to 18%, which the copy of a version still needs |
| A row is XORed with vector instructions | Patching: 90 ms instead of 160 |
| Conversions transpose with vector instructions, 32 groups at a time. One upper node is read without unpacking its segment | Reading every leaf: 145 ms instead of 360. Loading: 210 ms instead of 590 to 1,200 |
| [Hashing 16 rows or nodes at a time](table-merkle-hash.md#sixteen-hashes-at-a-time) | Hashes are under 4% of the table thread |

The first guess for the conversions was arithmetic, but their time was cache misses, and values that passed through the stack. The table thread now spends half of its time reading and patching slices,
18% clearing pages, 13% in LZ4 and 7% on overlays.

The synthetic patch costs 27% where `bench scan --changes` had 53% above. That command was not run again. Its table is full, so it may have more changed rows.

## Throttling the table jobs

**Result.** At 85% load the new worker had more slots on time than `52e50f8b` in all eight pairs of runs, but **reached 99.9% in only two**. In the second series, the last version was in use 3 to 23 s later.

**The budget.** The three updates cost both workers' table threads 13 to 22 CPU seconds, which is 4 to 6% of their CPUs over the run, and 15% are spare. So the target is possible on average, and the bursts miss it.
A running table thread takes a quarter of a worker of two vCPUs, and a large overlay adds 15% to its keys: 0.85 × 1.15 + 0.25 is 123%. In a profile on a busy Zen 4 virtual machine,
45% of the table thread was the kernel clearing new pages, 10% copying, 12% conversions and 5% LZ4.

A lower priority cannot confine that work to the spare time, because the scan has no idle time: at a lower load it runs smaller batches. Its backlog is the signal.

| Change | Reason |
|---|---|
| **Throttle.** Before each slice, a large verification, copy or rebase, and a pool's save, wait while the backlog exceeds 30% of `reply_timeout` | The wait ends after 500 ms, so with 16 slices a job takes at most 8 s longer in overload. Small updates do not wait, except behind such a job |
| The worker starts its rayon pool at the scan's priority | It inherited the priority of its first user. That could be the thread that measures the scan rate at the start, so rebases and saves had **three times the scan's weight** on every CPU |
| A job decompresses each patch once, into buffers that all slices share, and the previous base takes over the new base's overlay | A verification decompressed the new patch twice, and a rebase once for each version that needs it |

**Method.** `large_updates.py --records 4000000 --changes 75000 --tick-seconds 4 --stripes 4`, on 32 vCPUs of a shared Zen 3 host. Several clusters ran at once on separate vCPUs, two for each worker,
so the cells of a column had the same time, but not the same hyperthread neighbours. Each series began with ramps, whose median is its capacity. No answer was wrong.
`experiments/large_update_switches.patch`, for `52e50f8b`, has the switches and the script.

Series 1 had four clusters at once. Its ramps gave 2,256, 2,789 and 2,844 slots/s, and the fourth failed at 2,072. The slots on time at 85% of 2,789, in percent:

| Round | 1 | 2 | 3 | 4 | 5 | CPU seconds of the table threads and pools |
|---|---|---|---|---|---|---|
| `52e50f8b` | 85.30 | | 99.02 | | 59.28 | 26; 17; 26 |
| Shared buffers | | 81.95 | | 99.39 | | 19; 15 |
| and the pool's priority | 90.81 | | 99.20 | | 57.54 | 23; 15; 23 |
| **and the throttle** | 91.51 | | 100 | | 63.47 | 17; 16; 22 |
| and an announcement only after the copy | 94.04 | | 99.93 | | 67.13 | 18; 15; 21 |
| No copy, no throttle | | 87.67 | | 99.79 | | 15; 13 |
| No copy, with the throttle | | 86.08 | | 99.35 | | 15; 13 |
| The same, but rebases do not wait | | 84.56 | | 99.54 | | 14; 12 |
| The worst cluster **before** the updates | 89.93 | 64.12 | 99.46 | 100 | 75.71 | |

Series 2 had three at once. Its ramps gave 2,793 and 2,914 slots/s, and the third failed at 2,713. Before the updates all clusters had 100%, except one with 99.47% at 70% load.

| Round | 1 | 2 | 3 | 4 | 5 | Seconds until the last version is in use |
|---|---|---|---|---|---|---|
| `52e50f8b` at 85% of 2,854 | 95.17 | 87.96 | 99.80 | 91.80 | 94.63 | 67; 64; 61; 62; 63 |
| All three changes at 85% | 99.21 | 88.35 | 100 | 96.80 | 99.01 | 79; 79; 64; 85; 78 |
| At 70% | 100 | 98.55 | 100 | 100 | 98.51 | 67; 70; 62; 66; 64 |

**Own effects.** The throttle gains 0.7, 0.8 and 5.9 points. The buffers and the priority together save 2 to 3 CPU seconds, and their effect on the slots (+5.5, +0.2, -1.7) is within the noise.

**Why the target is missed.** The capacity of this host varies by more than the 15% that are spare: identical ramps differ by over a quarter, and in three rounds of series 1 up to 36% of the slots were late before any update.
A worker starts on the first patch after about 25 s, and in rounds 2, 4 and 5 of series 2 the new worker already missed slots in the first 15 s, while only the publisher and the stores worked, on other vCPUs.
That does not explain everything. In rounds 1 (85%) and 5 (70%), one of the two workers missed slots only at the end, around the last version's rebase and save. Their cause was not found.

| Rejected | Why |
|---|---|
| Announcing a large version only after its copy exists | It is no better in the one quiet round, and 2.5 and 3.7 points better in overload. It delays every large version, and with a 30 s tick the clients arrive after the copy anyway |
| No copy (`experiments/without_copy.patch`, which has not been tested; the runs used a switch) | It saves 2 to 4 CPU seconds and a table's memory, and does as well here, where all sessions move at once. But with 40% of the keys on a large overlay the kernel takes 15% longer, against 4 to 5% without one, and real clients are split for minutes |

The overlay's costs are from `compare_scans/version_mix.rs` with 146 changed rows per leaf, in thread CPU time on a busy Zen 4: 1,024 keys with GFNI, and 512 with `avx2`. With all keys on it they are 16 and 13%.

**Tests.** `only_large_updates_wait_for_a_scan_that_is_behind_and_at_most_half_a_second_for_each_slice` is new. The other tests of `worker/table/tests.rs`, the fuzz harness and `decode_parts` in the simulator's tests
only follow the new signatures. The simulator does not wait, so it does not cover the delay. No test covers the pool's priority.

## Open

- No run with 16M records and 300,000 changes exists. `experiments/large_updates.py` has those defaults, and needs about 32 CPUs and 80 GB.
- The target is not met, and no load is known at which 99.9% holds in every run. That needs a host of constant speed, with the stores and the publisher on other machines.
- A copy that keeps its pages between updates would save up to 45% of the table thread on a virtual machine, for the permanent memory of a second table. It is not built.
- `load` shares one prefilter, so its sessions change version together. A population that is split for minutes is not measured on a cluster. With three versions in use, the least used one has an overlay.
- The periodic memory check does not cover a copy. Probes and clients detect a fault in it.
