# Where the time goes

The main job is profile `fleet` with 16M records: every browser sends one slot in each tick, while versions arrive.

**Result.** Four stripes serve 2.85 times the browsers of `384b76a` (ratio of the medians; the pairs gave 3.02, at least 3.16, and 2.75). A verified decision takes as long as before,
a whole record with a long detail five times as long, and 0.5% of the matches timed out. Both layouts run within twice the limit. The machine computes, nearly all of it in the scan;
sending, disk and the tail of a rollout are small. `bench scan` gains 2.50 to 2.58 times on all 32 threads, which misses the target of 2.6.

## Method

Both operators and the load ran on **one machine of 32 vCPUs**: an AMD EPYC of family 25 (Zen 3, backend `avx2`), on a shared host, over loopback. So the figures
show no network, and cannot be compared with the 27,000 browsers per core of a Zen 5 with GFNI. Each operator had three stores, two frontends and one worker of 14 threads.
There was one publisher, instead of the default three. Release builds of `384b76a` and `d38ce6e4` ran alternately, three times each. No answer was wrong or stale.

```sh
experiments/time_breakdown.py BINARY_OF_384b76a --percents 78 87 96 104 112 120                    # 3 minutes, 47 GB
experiments/time_breakdown.py BINARY --stripes 4 --details full --percents 54 64 74 83 92 100 108  # 6 minutes, 60 GB
```

- **The two sides differ in their details.** `384b76a` has only the short synthetic ones, and the striped runs have 200 bytes in every record. A scan of whole records costs the same for both.
- The load rises every 30 s, in percent of one worker's rate in `bench scan`. A step passes if 99.9% of the slots of its second half are on time.
  The steps are about 10% apart, so each capacity may be that much too low. Against the load of the first step that `384b76a` failed, the pairs give 2.71, 2.86 and 2.49.
- **The tick is 10 s,** to need fewer sessions. Browsers per core are converted to the 30 s tick, with half of the machine for each operator and two vCPUs to a core. Waits are not converted.
- A version with 300 changes is published every 60 s, at the start of a step. The measured halves therefore leave out the moment of publication and the arrival of new sessions.
- **The limit** is the rate at which 32 threads issue `vpshufb` with `vpxor` (`experiments/issue_limit.rs`), scaled to the bytes that one slot scans: 4.46 GB with whole records,
  1.37 GB with stripes. It counts no key expansion, no links and no load generator. It is the mean of two measurements before each run and one after it. They ranged from 53,079 to
  64,612 slots/s at 1M records, so each ratio to the limit is uncertain by about 10%.

## The table

Each cell lists the three runs in order. Unless a row says otherwise, it describes the best step that passed.

| | Whole records, `384b76a` | Four stripes, full details |
|---|---|---|
| **Time beside the limit** | | |
| Machine time for one slot at both operators, ms | 0.90; 0.85; 0.82 | 0.30; 0.27; 0.30 |
| The limit, ms | 0.57; 0.58; 0.55 | 0.17; 0.18; 0.17 |
| Times the limit | 1.6; 1.5; 1.5 | 1.8; 1.5; 1.8 |
| Slots/s on time | 1,115; 1,181; 1,213 | 3,371; 3,733 (the ramp's last step); 3,340 |
| **Browsers per core** | **4,182; 4,430; 4,549** | **12,642; at least 13,998; 12,525** |
| On time in the next step | 99.4%; 88.9%; 98.7% | 95.9%; not run; 91.7% |
| `bench scan` on 28 threads, slots/s (a slot of the cluster needs two) | 2,871; 2,715; 2,801 | 7,328; 6,926; 7,259 |
| UDP payload, MB a day | 31.4 in each | 22.0 in each |
| `cluster up`, s | 37; 28; 27 | 107; 102; 106 |
| **Single requests: median / slowest 1%** | | |
| A slot, until its frontend can decode it, s (buckets of 0.24 s; timeout 2.4 s) | 0.96 / 1.20; 1.44 / 1.92; 0.96 / 1.44 | 0.72 / 1.20; 0.96 / 1.68; 1.20 / 1.44 |
| Any check, median only, ms (99% end in the prefilter) ¹ | 0.12 in each | 0.12; 0.12; 0.13 |
| The provisional result of a prefilter match, ms ¹ | 0.14 / 2.5; 0.13 / 8.2; 0.13 / 5.2 | 0.15 / 5.2; 0.15 / 12; 0.16 / 6.1 |
| Its verified decision, s ¹ | As the whole record | 7.0 / 13; 7.6 / 19; 6.9 / 13 |
| Its whole record, s (timeout 100 s) ¹ | 8.0 / 12; 7.2 / 19; 7.9 / 21 | 37 / 99; 38 / 96; 37 / 99 |
| Checks that timed out, beside the matches ¹ | 0 of 203; 0 of 437; 0 of 439 | **2 of 1,350; 24 of 2,540; 1 of 1,367** |
| **A version's rollout: seconds to 50% / 90% / all** ² | | |
| 6 stores | 0 / 0 / 0 in each | 0 / 0.3 / 0.3; 0 / 0.3 / 0.3; 0.3 / 0.3 / 0.3 |
| 2 workers | 0.3 / 0.3 / 0.3; 0.5 / 0.5 / 0.5; 0.3 / 0.3 / 0.3 | 1.1 / 1.1 / 1.1 in each |
| 4 frontends | 0.5 / 0.5 / 0.5; 0.5 / 0.8 / 0.8; 0.3 / 0.5 / 0.5 | 1.1 / 1.3 / 1.3; 1.1 / 1.3 / 1.3; 1.1 / 1.1 / 1.1 |
| Clients | 27 / 30 / after the run's end; 27 / 29 / 35; 27 / 29 / 35 | 27 / 32 / 42 in each |
| **Shares of the 32 vCPUs,** from `/proc/stat` | | |
| Computing: user mode | 88% in each | 88%; 89%; 89% |
| Sending, at most: all kernel time | 2% in each | 3% in each |
| Disk: I/O wait; the nodes' writes | 0%; under 0.1 MB/s | 0%; under 0.1 MB/s |
| Waiting: idle, since the workers have 28 threads | 10% in each | 9%; 8%; 8% |
| Waiting for the host: steal time | 0%; 0.3%; 0% | 0% in each |
| **vCPUs by role,** from the counters of each kind of thread that used at least 0.08 | | |
| Scan threads, of 28 | 27.3; 27.2; 27.2 | 26.4; 26.3; 26.5 |
| Scan threads waiting in the run queue | 0.4 in each | 0.7; 0.8; 0.8 |
| Frontends | 0.15; 0.16; 0.15 | 0.23; 0.23; 0.22 |
| Workers' link threads; send threads of any role | under 0.08; none | both under 0.08 |
| Workers' disk or table threads | 0.09; 0.08; 0.08 | 0.13 in each |
| Stores and publisher | 0.74; 0.74; 0.69 | 1.06; 1.02; 1.08 |
| The load generator | 0.3; 0.4; 0.4 | 1.1; 1.3; 1.2 |

¹ Over the steps up to the best, without the first 15 to 40 s. The median is that of the medians of samples of 2.5 s. The second figure is the highest 99th percentile of any
sample, so it is an upper bound, and close to the maximum. The waits leave out the checks that timed out.

² From the first node that reports the first new version, so without the time to build it. Nodes were polled about every 0.3 s, and clients every 2.5 s.
With whole records, this version fell into a step that failed.

## Why the last were last

- **Slots wait for the scan.** In every first step that failed, the median slot rose to 1.68 or 1.92 s. Every missed slot was refused; none was late or lost.
  The scan threads were as busy as in the step before, the frontends used at most 0.24 vCPUs, and the generator dropped no datagram and lagged by at most 72 ms.
- **The last node of a rollout was a frontend in all six runs,** because it waits for the stores and the workers. From 90% to the last took less than one poll.
- **Clients wait for their ticks.** The servers need about 1 s of a rollout, and the clients three ticks, which are spread over 10 s. With stripes, 99% had the version after 35 s,
  and the last one after 42 s in all three runs. That is up to a tick later than in the earlier table, and was not traced.
- **Striped records wait for four slots,** and for up to three more if a version arrives meanwhile: 73 s at this tick. The longer waits and the timeouts were not traced. A session can have
  several matches at once here, and versions come every six ticks instead of ten. Missed slots are not the likely cause: the run with 24 timeouts had 100.00% on time in every step.
  The timeouts are 0.5% of the matches, and that is too low, since a check of the last 100 s cannot have timed out yet. **These runs do not show the target of 0.1%,** which is for one match.
- **Two striped runs** passed 92% of their `bench scan` rate and failed at 100%. The other passed 108%, and had the lowest `bench scan` rate. The host's speed is the likely cause,
  although it kept the vCPUs waiting for only 2 to 10 s in each of the six runs.

## The scan alone

`bench scan --records 16000000 --threads 32 --batch 12288 --changes 0`, before each run. The limit is the mean of the measurements before and after it. Every answer was verified.

| | Whole records | Four stripes | Ratios |
|---|---|---|---|
| Slots/s | 2,893; 2,759; 3,140 | 7,470; 6,961; 7,850 | **2.58; 2.52; 2.50** |
| The fastest batch | 3,033; 2,817; 3,289 | 7,739; 7,152; 8,225 | 2.55; 2.54; 2.50 |
| Of the limit | 81%; 77%; 87% | 63% in each | |

On 28 threads, the pairs gave 2.55, 2.55 and 2.59. [striped-slots](striped-slots.md) has other runs.

## The prediction of `plan`

`plan` has no layout with one worker, so its saturation for one CPU is scaled to the 14 threads of the worker, and to the 16 vCPUs that an operator is charged with.
The command was `plan --stripes 4 --tick-ms 10000 --clients 300000 --machine-cpus 16`, after each striped run. The measured capacities are 3,371, at least 3,733, and 3,340 slots/s.

| Scan rate | TB/s of a CPU | Slots/s of a CPU | 14 CPUs, against the measurement | 16 CPUs |
|---|---|---|---|---|
| `--scan-rate`, from `bench scan` on 28 threads | 0.316; 0.299; 0.313 | 240; 227; 237 | -0.5%; **-15%**; -0.5% | **+14%**; -3%; **+14%** |
| Measured by `plan`, on 32 threads | 0.302; 0.301; 0.275 | 229; 228; 209 | -5%; **-14%**; **-12%** | +9%; -2%; 0% |

The model gives the scan 98.5% of the CPU time, so 14 CPUs is the closer comparison. There the prediction was never too high, and **within the target of 10% in only three of six cases.**
The steps of the ramp and the changes of the host's speed are each as large as that tolerance.

## What stands in the way

1. **The part of a scan that does not shrink with the row.** Stripes scan 3.25 times fewer bytes, but in the earlier profile below the largest function's share falls from 85 to 68%, which predicts
   3.25 × 68 / 85 = 2.6 times. The other functions' 10% becomes 27%, so they cost about the same for each slot in both layouts. The kernel's functions share one symbol name; that the
   largest is the row product, and that the others are key expansion, transposition and proofs, is inferred from this and from [scan-narrow-rows](scan-narrow-rows.md).
   Without them, a striped scan would be 1.37 times as fast. This is the next bottleneck.
2. **The row product itself** is near the limit: whole records reach 77 to 87% of it, and over 90% on the earlier machine. Only fewer bytes, or a CPU with GFNI, reduce it much.
3. **The reply timeout** limits a worker's batches. With whole records, the cluster passed 78, 87 and 87% of the `bench scan` rate. A batch of 2,048 was 7 to 17% slower than one of 12,288.

Frontends and links are no bottleneck at 3,700 slots/s. These runs say nothing about them on a faster CPU, in a pool of several workers, or at MTU 1500, and nothing about three publishers.
The stores and the publisher use 1.4 times the CPU with stripes and full details, and `cluster up` takes three to four times as long. Neither was profiled,
and the runs do not separate the stripes' part from that of the details.

## The earlier table: `cf8e1261`

The same method, on other machines of the same kind, with striped steps from 52 to 102%. No answer was wrong or stale. The ranges of the two commits' capacities overlap.

| | Whole records, `384b76a` | Four stripes, full details | Ratios |
|---|---|---|---|
| Slots/s on time | 1,135; 1,404; 1,153 | at least 3,685; 3,297; 2,965 | |
| Browsers per core | 4,256; 5,266; 4,325 | at least 13,819; 12,364; 11,118 | at least 3.25; 2.35; 2.57 |
| Times the limit | 1.4; 1.3; 1.4 | 1.4; 1.9; 1.8 | |
| Seconds that the host kept the vCPUs waiting | 31; 0; 11 | 3; 41; 295 | |
| UDP payload, MB a day | 31.4 | 22.9 | |
| A whole record, median / slowest 1%, s | 7.3 / 17; 7.1 / 15; 7.4 / 19 | 37 / 100; 38 / 65; 37 / 95 | |
| Checks that timed out, beside the matches | 0 of 1,329 | 22 of 2,556; 0 of 623; 3 of 1,394 | |
| Seconds until the last client had a version | 35; 35; 34 | 32; 33; 35 | |
| vCPUs of the frontends | 0.15; 0.17; 0.15 | 0.32; 0.28; 0.30 | |
| vCPUs of the stores and the publisher | 0.75; 0.69; 0.73 | 1.4; 1.5; 1.5 | |
| `bench scan` on 28 threads, slots/s | 2,622; 3,229; 2,667 | 7,216; 8,451; 6,922 | 2.75; 2.62; 2.60 |
| **`bench scan` on 32 threads,** on a second machine | | | |
| Batch 12,288, slots/s | 3,264; 3,164; 3,335 | 5,893; 7,173; 8,342 | 1.81; 2.27; 2.50 |
| Of the limit | 91%; 95%; 92% | 59%; 62%; 67% | |
| Seconds that the host kept the vCPUs waiting | 1; 36; 0 | 214; 22; 0 | |
| Batch 2,048, slots/s, in the last two runs | 2,829; 3,020 | 6,648; 6,956 | 2.35; 2.30 |
| Samples of the scan threads in `perf record -e cpu-clock`: the largest kernel function | 85% | 68% | |
| Building the lookup tables | 4.5% | 3.9% | |
| The other kernel functions | 10% | 27% | |
