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
| A large difference is applied to a copy of each slice, which is swapped in | No scan waits for the patching under the slice's lock |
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

## Open

- No run with 16M records and 300,000 changes exists. `experiments/large_updates.py` has those defaults, and needs about 32 CPUs and 80 GB.
- `load` shares one prefilter, so its sessions change version together. A population that is split for minutes is not measured on a cluster. With three versions in use, the least used one has an overlay.
- The periodic memory check does not cover a copy. Probes and clients detect a fault in it.
- `cluster up` with stripes is as slow as before. The stores' profile is led by single BLAKE3 compressions, which five trees need 2.4 times as many of.
