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

## Open

- No run with 16M records and 300,000 changes exists. `experiments/large_updates.py` has those defaults, and needs about 32 CPUs and 80 GB.
- Not built: holding a large version only after its copy exists, and a weight for the table thread that depends on the worker's CPUs. Each addresses one of the two costs in those ten seconds.
- `load` shares one prefilter, so its sessions change version together. A population that is split for minutes is not measured on a cluster. With three versions in use, the least used one has an overlay.
- The periodic memory check does not cover a copy. Probes and clients detect a fault in it.
