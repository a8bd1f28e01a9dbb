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
