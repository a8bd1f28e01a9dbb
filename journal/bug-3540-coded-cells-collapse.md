# Bug 3540: an overloaded coded cell answers nothing

**Found by.** An independent test of profile `reference` with 1M records, large updates and both operators on one busy machine.

**How it showed.** 1 to 65% of the slots were on time in four runs, often none for seconds. `384b76a` did the same.

**Cause.** The guess was that the workers drop different keys, so that no slot gets 13 answers. The simulator refuted it: workers of exactly equal and constant speed collapsed soonest.

| Load against the capacity | 0.9 | 1.05 | 1.2 | 1.5 | 3 |
|---|---|---|---|---|---|
| Equal workers, on time against the lesser of load and capacity | 100% | 12% | 0 | 0 | 0 |
| Speeds within 20% of the mean, and each scan's time within 30% | 100% | 37% | 1% | 0 | 0 |

A coded worker's batch had a floor of four ticks of full links, so that it would drop no key after a short delay. A worker that is slower than its keys arrive takes more of them in each scan, up to that floor.
In `reference` those are 2,560 keys, or at least 125 ms. The keys had waited as long for the previous scan, and the links then needed up to 100 ms for the answers. The timeout is 250 ms.
Admission did not notice, since it assumes at most 77 ms for a scan. So every worker scanned all the time, and all its answers were late.

**Rule.** The time of a scan follows from the timeout and the worker's speed, and never from the load. Pools kept that rule already.

**Fix.** `LoadControl::choose_batches` gives a coded worker the vectors of keys that take 15% of the timeout, and the floor is gone. The other keys wait until they expire, and each scan takes those of the highest priority.
So a slower worker answers nearly a subset of what a faster one does, at both operators, and a cell delivers what the slowest of its needed workers scans. No frame and no link changed, and a priority still depends on no lookup.

## Options

The figures are the slots on time against the speed of the slowest needed worker, with no allowance for a scan's fixed 2 ms. They are the range of steady intervals of 2 s in four simulated cells of profile `reference`, with 2+1 and 6+2 shards.

| Scan time against the timeout | Order of the waiting keys | Load 1.1 | 1.5 | 3 |
|---|---|---|---|---|
| 20% | By deadline, as in a pool | 88 to 97% | 66 to 88% | 66 to 94% |
| 12% | By deadline | 87 to 93% | 82 to 91% | 85 to 95% |
| 20% | By priority | 89 to 97% | 84 to 93% | 79 to 95% |
| 12% | By priority | 88 to 94% | 87 to 93% | 86 to 95% |

- **The pool's order** failed because it trusts the estimate of the speed. Each error moves the lowest served priority, differently at each worker, and a full queue serves even the highest priorities at the last moment. That is the guessed cause, and it costs up to a quarter.
  With an estimate that averaged for longer it was as good as the order of priority.
- **Shorter scans** agree better but pay the fixed time more often: with 10%, a cell lost 5% of its slots at 0.9 of the raw speed. 15% lies between.
- **A limit at the frontends** was not built. Eight frontends would have to agree on it, and the workers below the limit would still need their own.

**Test.** `coded_load` in the simulator's `lookup_path` has unequal and varying speeds, and delivers 89 to 98% of the capacity at 1.2 to 3 times that load. With a floor of 512 keys it delivers 7% and 24% at its first loads.

## On real processes

```sh
experiments/compare_releases.py BINARY --profiles reference --profile-records 1000000 --profile-backend avx2 --profile-seconds 10
```

Both operators share one machine. Each row is one run, with under 0.2 vCPUs of steal time, and no answer was wrong. The Zen 3 was otherwise idle. On the Zen 5, other programs used the same cores.

| Machine; records | Slots/s sent | Code | On time, slots/s | Keys/s of the slowest needed worker | Ratio | Keys/s of the mean worker |
|---|---|---|---|---|---|---|
| 32 vCPUs of Zen 3; 1M | 20,480 | Before | 0 | 2,983 | 0 | 4,325 |
| | | After | 1,512 | 2,708 | **56%** | 3,700 |
| The same, with 30,000 changes every 5 s | | After | 1,662 | 2,560 | **65%** | 3,844 |
| 6 vCPUs of Zen 5; 200,000 | 5,120 | Before | 170 | 3,280 | 5% | 3,595 |
| | | After | 2,167; 4,397 | 2,963; 4,642 | **73%**; 95% | 3,433; 4,866 |
| The same; 400,000 | | Before | 0 | 3,043 | 0 | 3,420 |
| | | After | 1,145; 1,099; 882 | 1,445; 1,398; 1,091 | **79%; 79%; 81%** | 1,931; 1,770; 1,164 |

No second passed without answers. **The required 85% holds in the simulator and near the limit, and not on a shared machine at two to seven times its capacity.**
There the workers are far more unequal than in the simulator: 1,820 to 6,265 keys/s on the Zen 3. The fast ones spend CPU time that the slow ones lack, on keys that get no 13 answers.
The guess that the remaining loss comes from threads that move between CPUs was not confirmed. With each worker bound to one CPU, the ratios were 92% and 99% at 200,000 records, and 67% and 61% at 400,000.
The clients also sent up to a quarter fewer slots than they were due to in these runs, which was not traced.
A limit at the frontends is the option that is left. It would give all workers the same keys, but it must not mistake a pause or packet loss for an overload.

**Cost.** A worker in deep overload evaluates fewer keys than before: 14% fewer on the Zen 3, and on the Zen 5 between 5% and two thirds, as the other load varied. A scan of 64 keys has two thirds of the speed of one of 256.
After a pause of all scans of 100 to 150 ms, three simulated cells lost 0.3 to 3.2 times the slots that they did before, and mostly the same number. That was measured with a scan time of 20%.

## Limits

- Scans whose times vary by 70% deliver 75% at load 1.5, since the timeout leaves only four of them to average over.
- A worker that needs more than half of the timeout for one vector of 64 keys still delivers nearly nothing. In `reference` that is under 500 keys/s.
