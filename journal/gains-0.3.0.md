# The gains of release 0.3.0

**Question.** What does this release gain over `384b76a` and `da2446a` on one machine, what does it cost the other profiles, and does `plan` predict the capacity?

## Method

```sh
experiments/compare_releases.py da2446a/blindlist 384b76a/blindlist new/blindlist:1 new/blindlist:4    # 42 minutes, 60 GB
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

## Bytes

`experiments/agent_bytes.py` captured ten ticks of a real agent, with a version and a check, once for each row. The sizes are fixed, and IPv4 and UDP headers count.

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
