# Compact patches

## The problem

With 16M records in four stripes, dade355c's workers held an update of 300,000 changes 88 to 147 s after its save, and a small publication behind three of them waited 110 s.
Lanes three times as wide ([table-transfers](table-transfers.md)) still left 45 to 82 s and 39 s on separate machines. The targets are 40 s and 38 s, and the aims 15 s and 5 s.

Where the bytes of 300,000 additions go (`bench_patches`, 15.2M records with 200-byte details):

| | MB |
|---|---|
| The delta | 70.5 |
| XOR patches: 490,000 rows in each of four stripes, mostly zeros | 573 |
| XOR patches: 6.8M Merkle nodes, which do not compress | 243 |
| Both after LZ4, by the time that they take the lanes | about 400 |
| The cell patch: 300,000 records and 210,000 moves | 74.3 |

The lanes took about 21 of the 23 s of one update in the runs below, and the CPUs the rest. An update is saved sooner than the lanes carry it, so the second waited 43 s, and the vote for the third waited for the first.

## Options

| Option | Size | Result |
|---|---|---|
| Leave out the nodes | About 160 MB, by calculation | Needs the same hashing as the next. Not built. |
| **Send each changed cell's record or source** | 74 MB | Built. The worker derives today's XOR patches, so its overlays and files are unchanged. |
| Send the delta, and let the worker place it | 70 MB | Stripes lack the 12 hash bytes that placement needs. |
| Compress the cell patch | Less, with real details | Not built. Without compression the store knows the exact size, and the download bounds the worker's memory. |

A stored node is the XOR of its children's hashes. The worker therefore hashes each changed path twice: the old hash gives the sibling, and the new one the difference. The new root is the verification, so no second pass follows.
Where both children change, their old hashes must agree with the stored value. Without that check a patch that overwrites a corrupt row would leave the fault in the old version, where no scrub finds it.

A store joins the steps of a request into one cell patch, so a worker expands once. A patch still ends where its rows add up to a large change, because the expansion takes the memory of the XOR patches.
Patches to an older version stay XOR patches: they would need the removed records, and only a restarted worker asks for them.

## Rules

| Rule | Where |
|---|---|
| A worker requests a cell patch only if two stores serve it, or all that have the versions. One upgraded store is then no single point of failure. | `Assignments::name_patch` |
| A store's waits count the smaller size only after each of its workers has requested a cell patch. The narrow lanes and the workers of 0.3.0 may still need minutes. | `WorkerProgress::record_request` |
| No version is announced before all its roots match. A false patch is rejected after one sub-table of one stripe. | `worker/expansion.rs` |

## Measurements

All are from five CPUs of a shared Zen 5 machine, whose 32 CPUs had load averages of 35 to 93.

**Processes** (`experiments/update_rollout.py`): 2M records, updates of 37,500, and an eighth of the 6.2 MB/s lanes for both builds. Transfers take as long as at full size, and computations an eighth.
Three runs each, alternately, with 0.1 to 1.0 CPU seconds of steal time. No answer was wrong, and no slot late, refused or lost. The workers had almost no load.

| Seconds until saved; then until all workers hold it | dade355c | Now |
|---|---|---|
| First update | 3.2 to 3.5; 22.7 to 22.9 | 2.9 to 3.3; 4.9 to 5.3 |
| Second | 4.9 to 5.2; 42.6 to 43.1 | 4.9 to 5.1; 4.7 to 5.2 |
| Third | 17.6 to 18.0; 38.5 to 39.2 | 4.1 to 4.4; 4.8 to 5.8 |
| One entry behind them | 24.8 to 25.2; 14.2 to 14.9 | 2.3; 2.8 to 3.7 |

The third save and the small one were slow because the stores' votes waited for the workers, not because of `VersionPacer`.

| CPU seconds from the first command until the last version is held | dade355c | Now |
|---|---|---|
| A store's compute threads | 2.0 to 2.1 | 1.4 to 1.6 |
| The publisher's | 4.7 to 5.1 | 1.7 to 2.0 |
| A worker's table thread | 2.2 to 3.3 | 1.9 to 2.5 |

These include the scrubs of 70 s against 22 s, other changes since dade355c, and whatever rebases fell into that time. So the worker's CPU time has hardly fallen: the expansion costs about what decompression and verification did.

**One process at full size** (`bench_patches 16000000 4 300000 300000 300000`). The expansion has one thread, and reads through the overlays of the earlier updates.

| Seconds | First update | Second | Third |
|---|---|---|---|
| Expansion, one value at a time, one run | 2.6 | 4.4 | 5.7 |
| Values in batches of 512 rows, one run | 2.4 | 2.5 | 3.1 |
| Also the nodes of a dense leaf together (built), in the same run | 2.0 | 2.2 | 2.7 |
| Also the rows of a dense leaf together, in the same run | 2.5 | 2.7 | 2.9 |
| As built, with bands that are packed across leaves, three runs | 1.9 to 2.0 | 2.8 to 3.3 | 3.7 to 4.4 |
| Building the overlays, the same three runs | 0.3 to 0.5 | 0.4 to 0.5 | 0.4 to 0.6 |
| Encoding XOR patches, which a store now omits, without LZ4 | 0.5 to 2.1 | 0.6 to 2.4 | 1.8 to 2.3 |
| A store's `apply_delta` on five CPUs, before; after "Compute less for each diff of a table", one run each | 1.9; 0.8 | 1.8; 0.9 | 1.1; 1.0 |

The times of the last two rows vary with the page faults: clearing fresh pages was 24% of all samples in one profile. A diff takes 1.4 to 1.7 GB, of which the leading publisher now computes only the 0.5 GB of whole rows.

**The limit.** Three lanes carry 74 MB in 4.0 s. The expansion touches about two thirds of the cache lines of 5.4 GB, which is 0.2 s at 20 GB/s, and its hashing alone takes 0.3 s. It has 2 s, about half of them in reading single rows.
At full size a worker should hold an update 7 to 10 s after its save. One whose scan is behind waits up to 8 s more for it. No run at full size is in this file.

**The save** of 300,000 additions to 1.65M records took 18.6 s, before these changes: 0.8 s in the command, 2 s at the publisher, 11.5 s in its lane, and 4 s at the six stores, which shared five CPUs.
The lane of 7 MB/s is the largest part, and is paid all the time on 18 links. Stores could exchange thirds of a delta through their own lanes and halve that, but a replica serves only files that it has verified. Not built.

## Wrong guesses

- Unpacking whole leaves should have beaten single rows when two thirds of the cache lines are needed. It did only for nodes.
- A store seemed to need new state to name the moves. The placement already notes each cell's source during an edit.
- The first rule was to request a cell patch if any store serves it. A worker that could not reach that one store would have ignored two that had the XOR patches.

## What remains

- **A resize or reseed still sends the table.** Its map would be a cell patch of all 16M cells, but the worker would build slices instead of overlays, in the download of tables with its own eviction and fallback.
  That is a second mechanism. A small publication behind a resize still waits about 300 s.
- A store still computes and keeps the XOR diffs, 1.1 GB for each large update, for older slices and for workers of 0.3.0.
- A worker reports that it has not caught up while a large patch outlasts the rollout timeout. That is now seconds instead of minutes.
- In the simulator's pools a large update is no longer a long transfer. Only coded cells, resizes and refills still have one.
