# The gains of release 0.3.0

**Question.** What does this release gain over `384b76a` and `da2446a` on one machine, what does it cost the other profiles, and does `plan` predict the capacity?

**Result,** for commit `0b29c442`. Four stripes scan 2.87 times as fast as `384b76a` (medians; the worst pair gave 2.24). They served at least 2.87 and 2.85 times its browsers in two runs, and **the third passed no step.**
One stripe served 2 to 12% fewer browsers than `384b76a`. Profiles `reference` and `small` have the same waits, but **use 14 to 15% more CPU time.** `plan` was off by -13 to +20%, so its target of 10% is **missed.** No answer was wrong.

## Method

```sh
experiments/compare_releases.py da2446a/blindlist 384b76a/blindlist new/blindlist:1 new/blindlist:4    # 40 minutes
```

The machine has 32 vCPUs of a Zen 3 (family 25, `avx2`) on a shared host. It runs both operators and the load over loopback, with 16M records. Four stripes have incompressible 200-byte details, and the others the short synthetic ones.
The ramp is that of [time-breakdown](time-breakdown.md#method), with these differences:

- **The tick is 5 s and a step 15 s,** so that twelve ramps fit the time. A version with 300 changes comes every 30 s. A step passes if 99.9% of the slots of its second half are on time.
  Steps are 6 to 8% apart, which makes a capacity too low. A small overload needs longer than a step to fill the queue, which makes it too high.
- **`da2446a` has no pool.** Its nearest equivalent is a coded cell of 1+0, with a worker of 7 threads for each sub-table. It keeps its deadline of 1 s, where the others have 3 s, and one frontend per client, where they have two.
  Its `load` cannot add sessions, so each step is a separate run of 10 s, all of which counts, and every second one has a version. Its steps are 9 to 11% apart.
- **Profiles `reference` and `small`** have `bench scan` with their cell and batch at 1M records, and then 5 s of distinct lookups on a cluster with 100,000 records.

## The prediction, written before the comparison

`plan --machine-cpus 16` measures the scan itself, before the cluster starts. The prediction is its `saturation` for one machine, since an operator has half of the 32 vCPUs. No constant is changed afterwards.
One rehearsal on `52e50f8b` predicted 1,273 slots/s for one stripe and 3,408 for four, and then measured 1,234 and 3,580.
The expected errors are 0 to +15% for one stripe, whose earlier capacities were lower, and -10 to 0% for four, where `plan` subtracts 13% that one worker has not shown.

## The runs

Each cell lists the three rounds. A round ran `da2446a`, `384b76a`, four stripes and one stripe, in that order. The ramps verified 1.2 million answers, most of them from the prefilter.

| | `da2446a` | `384b76a` | `0b29c442`, one stripe | `0b29c442`, four stripes |
|---|---|---|---|---|
| `bench scan` on 32 threads, slots/s | 2,676; 2,722; 2,761 | 3,166; 2,979; 3,034 | 2,954; 3,023; 2,988 | 7,089; 8,703; 9,766 |
| Against `384b76a`; the target is 2.6 | 0.85; 0.91; 0.91 | | 0.93; 1.01; 0.98 | **2.24; 2.92; 3.22** |
| Browsers per core | at least 2,506; at least 2,551; 2,175 | 4,632; 5,044; 4,770 | 4,330; 4,415; 4,677 | at least 13,282; 14,382; none |
| Against `384b76a`; the target is 2.2 | at least 0.54; at least 0.51; 0.46 | | 0.93; 0.88; 0.98 | **at least 2.87; 2.85; below 2.92** |
| `cluster up`, s | 86; 72; 71 | 27; 28; 27 | 26; 27; 31 | 111; 88; 91 |
| The prediction of `plan`, slots/s | | | 1,193; 1,416; 1,365 | 3,283; 3,334; 3,635 |
| Against the best step | | | +3%; **+20%**; +9% | -7% or lower; **-13%**; unknown |

These are the slots/s on time in every step, with the share where it was below 100.00%. The best step that passed is bold.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `da2446a` | 508; 562; 615; **668** | 517; 572; 614 (98.11%); **680** | 524; **580**; 623 (98.16%); 619 (89.72%) |
| `384b76a` | 1,141; **1,235**; 1,284 (96.50%); 1,200 (84.35%) | 1,086; 1,167; 1,255; **1,345**; 1,434 (99.87%) | 1,092; 1,183; **1,272**; 1,350 (99.18%); 1,267 (86.55%) |
| One stripe | 1,065; **1,155**; 1,237 (99.56%); 1,177 (88.40%) | 1,085; **1,177**; 1,085 (85.71%); 1,112 (81.99%) | 1,067; 1,159; **1,247**; 1,283 (95.89%); 1,265 (88.76%) |
| Four stripes | 2,689; 2,905; 3,118; 3,332; **3,542** | 3,308; 3,463 (96.94%); **3,835**; 4,027 (98.45%); 3,639 (83.69%) | 3,698 (99.42%); 3,133 (77.49%) |

- **The ramps were too narrow.** They follow `bench scan`, whose striped rate varied by 38% between rounds. So one striped ramp ended below the capacity, and one began above it, at 3,711 slots/s or 13,900 browsers per core. Neither was repeated.
- **Two runs passed a step after a failed one.** Counted only up to the first failure, round 2 gives 12,405 browsers per core for four stripes, 2.46 times `384b76a`, and 2,145 for `da2446a`.
- **One stripe was below `384b76a` in every round,** by 7% between the medians. That is one step of the ramp, and the ranges overlap. It was not traced.
- **`plan` measures for a few seconds,** and its own rate for one stripe ranged from 0.346 to 0.411 TB/s. That spread alone exceeds the tolerance. Its medians are +9% for one stripe, and too low for four, as expected; two runs fell outside the expected ranges.

## The other profiles

| | `da2446a` | `384b76a` | `0b29c442` |
|---|---|---|---|
| `reference`: `bench scan` of 13+3, slots/s | 15,625; 14,631; 15,212 | 15,746; 16,049; 16,007 | **15,524; 14,843; 14,917** |
| The servers' vCPUs, at 20,480 slots/s | 18.0; 17.5; 17.8 | 18.4; 18.2; 18.6 | **20.6; 21.1; 20.9** |
| Wait, p50 / p99, ms | 133 / 155; 132 / 152; 133 / 149 | 136 / 158; 138 / 159; 135 / 158 | 139 / 159; 135 / 158; 135 / 156 |
| Slots on time, of about 102,400 | 102,392; 102,400; 102,400 | 102,360; 102,424; 102,464 | 102,432; 102,408; **102,128** |
| `small`: `bench scan` of 2+1, slots/s | 15,290; 14,960; 16,237 | 16,018; 16,301; 16,906 | 15,936; 16,797; 16,303 |
| The servers' vCPUs, at 1,280 slots/s | 1.56; 1.55; 1.63 | 1.50; 1.41; 1.43 | **1.58; 1.70; 1.64** |
| Wait, p50 / p99, ms | 197 / 251; 215 / 254; 201 / 239 | 206 / 235; 205 / 236; 222 / 247 | 207 / 236; 207 / 244; 210 / 243 |
| Slots on time, of about 6,400 | 6,388; 6,400; 6,400 | 6,400 in each | 6,400 in each |

No lookup was refused. **"No slower" holds for the waits, and not for the cost.** Against `384b76a`, the servers of `reference` use 14% more CPU time and those of `small` 15%, and the scan of 13+3 is 7% slower.
None of these ranges overlap. The cause was not traced. The rehearsal had shown 20.1 vCPUs against the 17.5 of `da2446a`, but a check of `384b76a` on a busy machine could not separate the two later releases, so it was taken for older.

## Bytes

`experiments/agent_bytes.py` captured ten ticks of a real agent, with a version and a check, once for each row. The sizes are fixed, and IPv4 and UDP headers count.
The captures preceded the final commit, whose ramps showed the same 22.0 MB of striped payload as the rehearsal.

| | Datagrams in a tick | Request and response | MB a day | Target |
|---|---|---|---|---|
| `da2446a`, which has one frontend at each operator | 10 | 867 and 4 x 1,042 | 29.81 | |
| `384b76a` | 12 | 564 and 2 x 1,079 | 32.33 | |
| `52e50f8b`, one stripe | 12 | 512 and 2 x 1,066 | 31.43 | 31.5 |
| `52e50f8b`, four stripes | 12 | 512 and 2 x 698 | 22.95 | 23 |

## Until a version is in use

`experiments/version_adoption.py` on `52e50f8b`, with four stripes and the 30 s tick, over loopback on a busy Zen 4. The time starts when `publish` returns, and samples are 1 s apart. Every slot was on time.

| Records; sessions | Additions | Seconds to 50% | 90% | 99% | All |
|---|---|---|---|---|---|
| 16M; 1,000 | 300, three versions | 107; 106; 106 | 118 in each | **121 in each** | 121 in each |
| 2M; 2,000 | 300, three versions | 105 in each | 117 in each | 120 in each | 120; 120; 122 |
| 16M; 1,000 | 750 | 17 | 29 | 92 | 92 |

The target of 125 s is met without loss, and the aim of 70 s is not: a client takes four ticks. The 160 to 200 s of [the planned topology](planned-topology.md#findings) were for 300 additions with 300 deletions and 150 changes.
The version with 750 additions was faster, presumably because its delta exceeds the lanes and comes from the mirror, here a local directory. Its last tenth was not traced.
