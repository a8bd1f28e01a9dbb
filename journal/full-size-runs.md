# Large updates, refills and a resize at full size

## Questions

One machine of 32 vCPUs and 128 GB cannot hold eight workers, six stores and three publishers with 16M records each, and cannot give the workers CPUs of their own. So two questions need separate machines:

1. Do the [table transfers](table-transfers.md) meet their times and memory bounds at 16M records, and where does the time go before the speed work?
2. On the same machines, what load do dade355c and the faster system hold through three large updates?

The smallest set that answers them is that of the earlier run: two pools of four machines of 8 vCPUs and 32 GB, three publishers, and as many client machines as the load needs, one for each 200,000 sessions.

## Method

The commands are those of [experiments/update_run](../experiments/update_run/README.md): 15.5M records with 200-byte details in four stripes, `max_records` 16M, the 30 s tick and the settings that each release's `plan` writes.
Three machines of each pool also run a store. Round trips are 30 to 40 ms between the parties, and 60 and 80 ms to the clients. The hosts are shared, and the test network's tunnel uses the servers' CPUs.
Each session needs between 0 and 90 s to download a prefilter. A **burst** is three updates of 300,000 additions, changes and deletions and a small one, and lasts until 99% of the clients use the last.

## Before the speed work: 89c1c0b8

One run of 27 minutes on Zen 4, with 420,000 sessions (14,000 slots/s). `bench scan` gave 31,600 and 26,400 slots/s for the two pools. Steal time was 2 to 9% on the worst machine, and 40% in the last minute.
None of 6.1M answers was wrong, stale or missing, and no harmless link was refused. Four matches ended in `too_many_lookups`.

| vCPUs of a server's 8 | Scan | Table thread | Frontends | Store | The worker's links | Kernel and tunnel | Steal | Idle | A worker's `speed` |
|---|---|---|---|---|---|---|---|---|---|
| One version | 6.56 | 0.06 | 0.17 | 0.08 | 0.03 | 0.73 | 0.16 | 0.22 | 5,957 |
| Three minutes of the burst | 6.25 | 0.35 | 0.17 | 0.09 | 0.04 | 0.73 | 0.20 | 0.17 | 4,580 |

| Seconds | Until saved | Then until half; all of the workers hold it | From the save until 50%; 90%; 99% of the clients use it |
|---|---|---|---|
| Additions | 27 | 48; 54 | 112; 148; 164 |
| Changes | 18 | 70; 89 | 102; 138; 212 |
| Deletions | 31 | 73; 97 | 212; 274; 322 |
| The small one | 39 | 44; 71 | 174; 234; 282 |

The machines compute, and the last workers were last because of their lanes and their table threads. One worker copied its table at least ten times for four versions.
**Small versions cost as much as large ones.** With one every 30 s, clients used eight at once, pool a's `speed` fell from 25,000 to 16,400, and up to 1.7% of the slots were refused at 56% of the one-version speed.

| The transfers | dade355c | Required | 89c1c0b8 |
|---|---|---|---|
| An empty worker is ready, with a version every 30 s | Never | 450 s | 328 s |
| A small publication behind a resize to 20M, while one store restarts and one worker refills | 997 s | 400 s | 369 s |
| An empty worker that starts 84 s into that resize | Over 1,860 s | 900 s | 608 s |
| Peak GB of a worker, a store and a publisher (`plan`'s bounds for updates: 21.7, 18.0, 18.0) | 18.2, 16.3, 18.7 | Within the bounds | 17.6, 14.8, 13.6 |
| A worker's memory ten minutes after the burst | Up to 1.65 times | 1.15 times | 1.37 to 1.76 times |

No slot was refused during the resize. In the two minutes after it 0.5% were, with two tables in use, the larger one a quarter slower, and one worker of b still empty. That worker had nearly all of the old table when the new one was saved, and began again.

## dade355c against the faster system

One set of Zen 4 machines ran dade355c, then c0179698, then that with [copies of slices](worker-versions.md#copies-for-the-worst-minute) in its workers, and then dade355c again.
`bench scan` gave 25,600 to 27,900 slots/s for each pool, and no difference between the releases beyond its noise. The links had room for 580,000 sessions with dade355c, and for 800,000 otherwise.
None of 21.2M answers was wrong or stale, and no harmless link was refused. `load` checks only entries that the updates leave unchanged, although they move them.

The bursts are in their order, and each ran once. Steal time is that of the worst machine: over the burst, or for dade355c's last two the range of its 30 s windows.

| Build | Slots/s | Due slots on time | `speed` of a and b: before; in the burst; worst 15 or 30 s | Steal | A worker's peak GB |
|---|---|---|---|---|---|
| dade355c | 14,500 | 99.994% | 23,400 and 25,800; 19,600 and 20,900; 17,600 | 3% | 16.0 |
| dade355c | 17,000 | **62 to 69% for 90 s** | 23,900 and 24,600; 20,800 and 21,100; 15,800 | 3 to 20% | 16.6 |
| Shared overlays | 20,000 | **96.2%** | 22,200 and 22,200; 21,000 and 20,300; 17,100 | 4% | 8.1 |
| Shared overlays | 17,000 | **99.44%** | 24,700 and 24,600; 20,900 and 21,200; 17,000 | 4% | 8.2 |
| With copies | 20,000 | **98.75%** | 24,800 and 23,800; 21,400 and 20,700; 19,400 | 4% | 12.6 |
| With copies | 18,500 | 100% | 21,900 and 22,900; 20,500 and 21,500; 19,200 | 4% | 12.6 |
| dade355c | 15,750 | 99.998% of the sent | 25,100 and 27,900; 20,800 and 21,300; 18,600 | 3 to 26% | 16.1 |

**The highest load that passed is 1.17 times that of dade355c, and the brackets allow 1.09 to 1.27. The target of 1.25 is not shown.** The cause of dade355c's collapse at 17,000 was not traced, and its steal time rose then.
Without the copies the new worker failed at the same load, which agrees with [the runs on one Zen 3 machine](update-capacity.md). Those were not repeated with copies.

| Target | dade355c here | Required | With copies |
|---|---|---|---|
| Speed with several versions, against one: mean; worst | 76 to 87%; 64 to 75% | 93% | **87% and 94% in the two bursts; about 80%** |
| A large update, from its save until all workers hold it | 92 to 198 s | 40 s | 21 to 30 s |
| A small publication behind three large ones, until all workers hold it | 140 to 149 s | 38 s | 29 and 30 s |
| A worker's peak memory, against 5.6 to 6.0 GB idle | 2.7 to 2.8 times | 2.3 times | 2.25 times |
| Its memory five minutes later | 1.6 times | 1.15 times | 1.01 times, measured without copies |
| `plan`'s saturation against the highest load that passed | 19,900 against 15,750 | Within 10%, not above | 18,300 against 18,500, by a fit |

The 94% is against a slow moment before that burst. Only c0179698 had the test of a slow worker, at 17,000 slots/s, or 69% of its `speed`. One worker of b was stopped for a half, two thirds and three quarters of 4 s, twice each, and for 200 ms in each of 30 seconds.
Six of the seven cases lost no slot. **The second with a quarter of the speed lost 364,** which is 0.07% of its 30 s and 0.010% of all seven, against a target of under 0.01%.

### Where the time goes

The burst at 18,500 slots/s, as the mean of the eight servers:

| vCPUs of 8 | Scan | Table thread | Frontends | Store | The worker's links | Kernel and tunnel | Steal | Idle |
|---|---|---|---|---|---|---|---|---|
| Before the burst | 6.36 | 0.07 | 0.24 | 0.07 | 0.04 | 0.83 | 0.24 | 0.16 |
| While updates arrive | 5.80 | 0.40 | 0.22 | 0.31 | 0.04 | 0.82 | 0.23 | 0.16 |
| While clients are split | 6.38 | 0.07 | 0.22 | 0.07 | 0.04 | 0.83 | 0.28 | 0.11 |

| Seconds | Until saved | Then until half; all of the workers hold it | From the save until 50%; 90%; 99% of the clients use it |
|---|---|---|---|
| Additions | 22 | 17; 25 | 84; 122; 156 |
| Changes | 17 | 12; 25 | 68; 106; 138 |
| Deletions | 10 | 11; 28 | 60; 96; 128 |
| The small one | 3 | 8; 26 | 60; 100; 140 |

A decision took 18 s at the median and 33 s at p99, and a whole record 117 and 283 s, in one process of `load`. With dade355c they took 18, 33, 119 and 258 s.

**The limit** is taken as `bench scan` on all eight vCPUs, 25,600 slots/s, whose kernel runs at 86% of [its instruction limit](scan-phases.md#the-profile) on an idle Zen 5 core. The pool holds 72% of that rate through a burst, which is 1.4 times the limit's time for a slot.
The machines compute. The last workers to hold a version were presumably those whose scan was behind, since the throttle adds up to 8 s to each update. The last clients were last because of their downloads.

### What stands in the way

1. **The scan has 6.4 of 8 vCPUs,** and the tunnel and the host take 1.1 of the rest. With one version a pool therefore has 85 to 95% of `bench scan`. 1.25 times dade355c's load needs 19,700 of those 22,000 to 24,500 slots/s in the worst 30 s.
2. **While updates arrive,** the stores and the table threads take 0.6 vCPUs from the scan, or 9%, at the same time on every machine. Stores on machines of their own would return nearly half of that.
3. **While clients are split,** a scan vCPU does 780 to 800 keys/s instead of 880 to 960. That is the second pass, the slices without a copy, and the overlays of versions between the groups. Copies of all slices would exceed the memory target.
4. A copy and the later rebases take 0.4 vCPUs for 20 to 30 s each, and the copy overlaps with the first clients' arrival. Most of the slots missed at 20,000 fell into those two periods.

Routing each version to the workers whose base it is would remove the third and the copies. It needs a control loop across the pool, and is not built.

### The transfers again

With copies, at 13,500 slots/s, and a resize to 20M records five minutes after the start of the last burst. A store was killed and restarted 170 s into it, and a worker lost its disk after 80 s.

| | Required | Measured |
|---|---|---|
| A small publication behind the resize | 400 s | 354 s |
| The empty worker is ready | 900 s | 585 s |
| Peak GB of a worker, a store and a publisher (`plan`'s bounds for a resize to 16M: 17.4, 24.0, 24.0) | Within the bounds | 13.5, 17.1, 13.7, so the run fits machines of 32 GB |
| Slots refused in the eleven minutes from its start | None | **675 of 9M** |

Of those, 176 fell into the first 30 s, while every store built the new table beside a worker. Nearly all others came three minutes after the save, when b's three workers served seven versions of the larger table. The only check that was refused in the whole run timed out, at an unknown time.

**Wrong guesses.** That the mean speed through a burst predicts the capacity, and that an overlay costs on Zen 4 what synthetic ones cost on Zen 5. And that faster rollouts only help: they leave clients three large steps apart, where slow lanes had spread the steps over minutes.
