# Moving a slow worker's keys

## Problem

At 70% load, one machine that lost half of its CPU time cost 0.1 to 0.2% of all slots, while the other three had room. A key was bound to one worker, and moved only if that was silent or had stalled.
A slow worker dropped what it could not finish and told nobody. Its weight fell too late for the keys of the first second.

The limit is the sum of the speeds, plus about 1 s of queue. With one of four workers at a quarter of its speed, that sum is 81%.

## Decision

- **A worker declines keys.** It names each key that its admission leaves out, in 8 bytes of the room that the answers leave. Both members get the same list, and repeat the key once at a worker that is not behind.
  The first worker keeps the key, so a pool of one, an earlier frontend and overload behave as before.
- **No key moves while many workers are behind:** over two, and over a quarter of the pool. Overload therefore has no repetitions.
- **The speed estimate follows within two steps.** An overdue step counts before it ends, a second slow step erases the past, and a fast step counts like a slow one.
- **The second member gets weights as old as its stagger,** since it routes each key that much later.
- **Two states replace the stall limit.** A worker is *behind* if it says so, and *unusable* if nothing of it arrives in time ([bug 3530](bug-3530-dead-worker-counts-as-spare.md)).

Routing still depends only on the lease, the version and the workers' state, and the links keep their sizes. An earlier frontend counts the new frame as malformed, and ignores it.

## In the simulator

`experiments/slow_worker_switches.patch` runs the production code with four workers and four stripes. All key counts are divided by 16, blocks included. A rotation has a fixed cost of 350 keys, and each step varies by 30%.
The load is a fraction of what the pool sustains. A slowdown lasts 4 s. In "varying", another worker has 40 to 100% of its speed every 2 s, and the sum stays constant.
The figures are lost slots, before and after, of one seed. At 11,000 keys/s a case has at least 16,000 slots, and at 2,200 a fifth of that.

| Keys/s of a worker | Load | Half | Third | Quarter | Pauses of 200 ms | Varying |
|---|---|---|---|---|---|---|
| 11,000 | 70% | 0; 0 | 0; 0 | 87; 0 | 0; 0 | 0; 0 |
| 11,000 | 82% | 0; 0 | 105; 0 | 422; 0 | 0; 0 | 0; 0 |
| 11,000 | 90% | 17; 0 | 430; 0 | 665; 1 | 0; 0 | 44; 0 |
| 11,000 | 94% | 21; 0 | 648; 11 | 3,043; 347 | 0; 0 | 450; 0 |
| 2,200 | 70% | 0; 0 | 129; 0 | 33; **40** | 0; 0 | 2; 0 |
| 2,200 | 82% | 12; 0 | 289; 1 | 281; 18 | 0; 0 | 95; 0 |

A second seed lost none at 90%, none at 2,200 keys/s and 70%, and 3 and 50 in the last row. Over the five cases at 90%, workers evaluated 1.004 keys for each slot before and 1.006 after.

| At 90% | Lost in the five cases | Keys for each slot |
|---|---|---|
| Before | 1,156 | 1.004 |
| The new estimate and weights, without declined keys | 432 | 0.998 |
| Declined keys and the earlier estimate (an early build, at other step times) | 347 instead of 625 | |
| All but the older weights for the second member | 0 | 1.019 |
| All | 1 | 1.006 |

The keys for each slot have an error of about 0.005, from the backlogs at the ends.

## What failed

Single runs differ by hundreds of slots in the hard cases, since it matters which step the slowdown hits. "No gain" means none beyond that.

| Option | Result |
|---|---|
| A weight that falls faster with the backlog: gains of 1.25 to 2.5, or 2.2 beyond 0.84 s | No gain beside declined keys. It also gives a worker of half the speed under 94% of its share, and shifts keys to workers of an earlier release |
| Declining keys that are already in the rotation | 299 instead of 933 lost with the first estimate, but 101 instead of 0 with the final one, and up to 2% more scans |
| Reporting a stall while the rotation exceeds 80% of the timeout | 269 instead of those 933, with about 2% more scans. The final estimate made it unnecessary |
| Giving a declined key the lowest priority | No gain. In overload clients verified 4% less, since each pessimistic moment is final |
| Keeping a tenth of the samples after one slow step | Best for one slow worker. But a stall of all ten workers then cost 751 slots instead of 287: queued keys expired, and the first workers to report it loaded the others. The later expiry and the limit on workers that are behind repair that |
| Counting no missed probe of a worker that is behind | A worker whose shortest rotation exceeds the timeout kept losing its small share. Such a miss now counts a third |
| Repeating keys by their age | Not built. Near the capacity all keys take over half of the timeout, so a worker that is slightly behind would have all its keys scanned twice |

## Real processes

`experiments/slow_worker.py` gives each of four workers one vCPU of a shared Zen 5 machine, with the portable kernel and 400,000 records. A case has 46,000 to 78,000 slots, and `load` found no wrong answer.
Other work on the machine moved the pool's scan rate between 1,500 and 5,800 slots/s, so the loads are not known well. The runs are in their order, and the figures are missed slots.

| Build | Slots/s; `bench scan` before | Half | Third | Quarter | Pauses | Busy process | Frontend pauses too | Most steal ticks in a case |
|---|---|---|---|---|---|---|---|---|
| dade355c | 4,200; not run | 0 | 0 | 67 | 0 | 0 | 0 | 4 |
| First estimate | 4,800; 5,580 | 0 | 0 | 0 | 0 | 0 | 0 | 23 |
| dade355c | 4,800; 4,340 | 0 | 0 | 169 | 0 | 0 | 0 | 22 |
| First estimate | 4,800; 5,778 | 0 | 0 | 74 | 0 | 0 | 0 | 40 |
| dade355c | 5,200; 5,080 | 0 | 751 | 1,219 | 0 | 96 | 0 | 30 |
| Final | 5,200; 5,425 | 0 | 0 | 0 | 0 | 1,537 | 0 | 42 |
| dade355c | 5,200; 4,370 | 0 | 0 | 3,470 | 2,166 | 1,206 | 0 | 15 |
| Final | 5,200; 4,947 | 3,947 | 3,849 | 14,061 | 20,843 | 16,128 | 9,237 | 342 |
| dade355c | 5,200; 3,483 | 47,605 | 39,983 | 45,836 | 55,523 | 35,636 | 39,124 | 1,074 |
| Final | 5,200; 2,885 | 40,669 | 29,607 | 32,310 | 31,365 | 31,850 | 40,505 | 1,108 |
| Final | 4,200; 1,531 | | 28,026 | 22,342 and 31,172 | | | | 138 |
| dade355c | 4,200; 2,139 | | 22,043 | 21,782 and 21,667 | | | | 22 |

In the last five runs the pool evaluated fewer keys than clients sent in every case, so they measure overload and compare nothing. In the case with 1,537 it evaluated 3,734 keys/s during the fault.
The 74 led to the final estimate. The comparison should be repeated on a quiet machine.
A pool with a frontend and two workers of dade355c missed no slot at 41% load, with a quarter of the speed and with a busy process. It repeated no key.

**One starved thread of four** costs about its share, since threads steal leaves from each other. Taking one CPU for 100 of every 200 ms left an overloaded worker 84 and 86% of its rate, where 87.5% is the limit.
A busy process on that CPU left 86 and 72%, where the priorities give 81%.

## What remains

- Keys that are in the rotation when a worker falls to a quarter of its speed can be late. That matters on slow machines, whose rotation takes a second at any high load.
- Above `leases_per_group` the links are full, so weights are equal, and a slow worker's keys have no room elsewhere.
