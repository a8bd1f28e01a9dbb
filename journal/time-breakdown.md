# Where the time goes

The main job is profile `fleet` with 16M records: every browser sends one slot in each tick, while versions arrive.

**Result.** Four stripes serve 2.86 times the browsers of `384b76a` (ratio of the medians; the pairs gave 2.35, 2.57 and at least 3.25), and a whole record
with a long detail takes five times as long. Both layouts run within twice the limit. The machine computes, nearly all of it in the scan; sending, disk and
the tail of a rollout are small. `bench scan` gains 2.6 times on 28 threads, but only 2.2 times on all 32, which misses the target of 2.6.

## Method

Both operators and the load ran on **one machine of 32 vCPUs**: an AMD EPYC of family 25 (Zen 3, backend `avx2`), on a shared host, over loopback. So the figures
show no network, and cannot be compared with the 27,000 browsers per core of a Zen 5 with GFNI. Each operator had three stores, two frontends and one worker of 14 threads.
Release builds of `384b76a` and `cf8e1261` ran alternately, three times each. No answer was wrong or stale.

```sh
experiments/time_breakdown.py BINARY_OF_384b76a --percents 78 87 96 104 112 120                  # 3 minutes, 47 GB
experiments/time_breakdown.py BINARY --stripes 4 --details full --percents 52 61 70 78 86 94 102  # 6 minutes, 60 GB
```

- **The two sides differ in their details.** `384b76a` has only the short synthetic ones, and the striped runs have 200 bytes in every record. A scan of whole records costs the same for both.
- The load rises every 30 s, in percent of one worker's rate in `bench scan`. A step passes if 99.9% of the slots of its second half are on time.
  The steps are about 10% apart, so each capacity may be that much too low.
- **The tick is 10 s,** to need fewer sessions. Browsers per core are converted to the 30 s tick, with half of the machine for each operator and two vCPUs to a core. Waits are not converted.
- A version with 300 changes is published every 60 s, at the start of a step. The measured halves therefore leave out the moment of publication and the arrival of new sessions.
- **The limit** is the rate at which 32 threads issue `vpshufb` with `vpxor` (`experiments/issue_limit.rs`), scaled to the bytes that one slot scans: 4.46 GB with whole records,
  1.37 GB with stripes. It counts no key expansion, no links and no load generator. It was measured once for each pair of runs, before or between them: 53,016, 62,942 and
  54,500 slots/s at 1M records. The host's speed varies by that much within minutes, so each ratio to the limit is uncertain by about 20%.

## The table

Each cell lists the three runs in order. Unless a row says otherwise, it describes the best step that passed.

| | Whole records, `384b76a` | Four stripes, full details |
|---|---|---|
| **Time beside the limit** | | |
| Machine time for one slot at both operators, ms | 0.88; 0.71; 0.87 | 0.27; 0.30; 0.34 |
| The limit, ms | 0.63; 0.53; 0.61 | 0.19; 0.16; 0.19 |
| Times the limit | 1.4; 1.3; 1.4 | 1.4; 1.9; 1.8 |
| Slots/s on time | 1,135; 1,404; 1,153 | 3,685 (the ramp's last step); 3,297; 2,965 |
| **Browsers per core** | **4,256; 5,266; 4,325** | **at least 13,819; 12,364; 11,118** |
| On time in the next step | 95.9%; 93.5%; 90.3% | not run; 93.1%; 97.8% |
| `bench scan` on 28 threads, slots/s (a slot of the cluster needs two) | 2,622; 3,229; 2,667 | 7,216; 8,451; 6,922 |
| UDP payload, MB a day | 31.4 in each | 22.9 in each |
| `cluster up`, s | 37; 26; 27 | 100; 102; 99 |
| **Single requests: median / slowest 1%** | | |
| A slot, until its frontend can decode it, s (buckets of 0.24 s; timeout 2.4 s) | 1.44 / 1.92; 1.68 / 2.16; 1.20 / 1.68 | 1.44 / 1.92; 0.96 / 1.44; 1.20 / 1.68 |
| Any check, median only, ms (99% end in the prefilter) ¹ | 0.13; 0.12; 0.12 | 0.13; 0.13; 0.17 |
| The provisional result of a prefilter match, ms ¹ | 0.15 / 5.9; 0.13 / 13; 0.13 / 6.3 | 0.15 / 9.5; 0.17 / 6.1; 0.20 / 26 |
| Its whole record, s ¹ | 7.3 / 17; 7.1 / 15; 7.4 / 19 | 37 / 100; 38 / 65; 37 / 95 |
| Checks that timed out, beside the matches ¹ | 0 of 442; 0 of 425; 0 of 462 | **22 of 2,556; 0 of 623; 3 of 1,394** |
| **A version's rollout: seconds to 50% / 90% / all** ² | | |
| 6 stores | 0 / 0 / 0 in each | 0 / 0.3 / 0.3; 0 / 0 / 0; 0 / 0.3 / 0.3 |
| 2 workers | 0.3 / 0.5 / 0.5; 0.3 / 0.3 / 0.3; 0.3 / 0.3 / 0.3 | 0.5 / 0.5 / 0.5; 0.6 / 0.6 / 0.6; 0.8 / 0.8 / 0.8 |
| 4 frontends | 0.5 / 0.6 / 0.6; 0.5 / 0.5 / 0.5; 0.3 / 0.5 / 0.5 | 0.8 / 0.8 / 0.8; 0.6 / 0.6 / 0.6; 0.8 / 1.1 / 1.1 |
| Clients | 27 / 30 / 35; 27 / 30 / 35; 27 / 30 / 34 | 27 / 32 / 32; 28 / 31 / 33; 27 / 32 / 35 |
| **Shares of the 32 vCPUs,** from `/proc/stat` | | |
| Computing: user mode | 88%; 88%; 88% | 90%; 88%; 88% |
| Sending, at most: all kernel time | 2% in each | 3% in each |
| Disk: I/O wait; the nodes' writes | 0%; under 0.1 MB/s | 0%; up to 0.1 MB/s |
| Waiting: idle, since the workers have 28 threads | 10%; 10%; 10% | 7%; 9%; 7% |
| Waiting for the host: steal time | 0.6%; 0%; 0.3% | 0%; 0%; 1.3% |
| **vCPUs by role,** from each thread's counters | | |
| Scan threads, of 28 | 27.2; 27.1; 27.2 | 26.3; 26.1; 25.9 |
| Scan threads waiting in the run queue | 0.4; 0.4; 0.4 | 0.9; 1.0; 1.0 |
| Frontends | 0.15; 0.17; 0.15 | 0.32; 0.28; 0.30 |
| Workers' link threads | under 0.08 | under 0.08 |
| Stores and publisher | 0.75; 0.69; 0.73 | 1.4; 1.5; 1.5 |
| The load generator | 0.4; 0.4; 0.4 | 1.4; 1.0; 1.3 |

¹ Over the steps up to the best, without the first 30 to 40 s. The median is that of the medians of samples of 2.5 s. The second figure is the highest 99th percentile of any
sample, so it is an upper bound, and close to the maximum. `load` does not time the verified decision that precedes a striped record.

² From the first node that reports the first new version, so without the time to build it. Nodes were polled about every 0.3 s, and clients every 2.5 s.
With whole records, this version fell into the first step that failed.

## Why the last were last

- **Slots wait for the scan.** In every first step that failed, the median slot rose to 1.92 s and the slowest reached the timeout. Every missed slot was refused; none was late or lost.
  The scan threads were as busy as in the step before, the frontends used at most 0.34 vCPUs, and the generator dropped no datagram and lagged by at most 52 ms.
- **The last node of a rollout was a frontend in all six runs,** because it waits for the stores and the workers. From 90% to the last took less than one poll.
- **Clients wait for their ticks.** The servers need about 1 s of a rollout, and the clients three ticks. Their ticks are spread over 10 s, which accounts for 5 s between the median and the last.
- **Striped records wait for four slots,** and for up to three more if a version arrives meanwhile: 73 s at this tick. The longer waits and the timeouts were not traced. A session can have
  several matches at once here, and versions come every six ticks instead of ten. The timeouts are 0.5% of the matches, so **these runs do not show the target of 0.1%,** which is for one match.
- **The slower striped runs** failed at 86 and 94% of their `bench scan` rate, while the first passed 102%. The host is the likely cause: it kept the vCPUs waiting for 3, 41 and 295 s in all
  (31, 0 and 11 s with whole records).

## The scan alone

`bench scan --records 16000000 --threads 32 --changes 0`, alternately, on a second machine of the same kind. The limit is the mean of measurements before and after each run at the larger batch.

| | Whole records | Four stripes | Ratios |
|---|---|---|---|
| Batch 12,288, slots/s | 3,264; 3,164; 3,335 | 5,893; 7,173; 8,342 | 1.81; 2.27; 2.50 |
| Of the limit | 91%; 95%; 92% | 59%; 62%; 67% | |
| Seconds that the host kept the vCPUs waiting | 1; 36; 0 | 214; 22; 0 | |
| Batch 2,048, slots/s, in the last two runs | 2,829; 3,020 | 6,648; 6,956 | 2.35; 2.30 |
| Batch 12,288 under `perf record -e cpu-clock`, in the first run | 2,953 | 4,884 | 1.65 |
| Its samples of the scan threads: the largest kernel function | 85% | 68% | |
| Building the lookup tables | 4.5% | 3.9% | |
| The other kernel functions | 10% | 27% | |

The pair that the host did not disturb gave 2.50. On 28 threads, the pairs of the first table gave 2.75, 2.62 and 2.60. [striped-slots](striped-slots.md#scan) has earlier runs.

## What stands in the way

1. **The part of a scan that does not shrink with the row.** Stripes scan 3.25 times fewer bytes, but the largest function's share falls from 85 to 68%, which predicts
   3.25 × 68 / 85 = 2.6 times. The other functions' 10% becomes 27%, so they cost about the same for each slot in both layouts. The kernel's functions share one symbol name; that the
   largest is the row product, and that the others are key expansion, transposition and proofs, is inferred from this and from [scan-narrow-rows](scan-narrow-rows.md).
   Without them, a striped scan would be 1.37 times as fast. This is the next bottleneck.
2. **The row product itself** is at the limit: whole records reach over 90% of it. Only fewer bytes, or a CPU with GFNI, reduce it.
3. **The reply timeout** limits a worker's batches. With whole records, the cluster passed 87% of the `bench scan` rate and failed at 96% in all three runs. A batch of 2,048 is 7 to 17% slower than one of 12,288.

Frontends and links are no bottleneck at 3,700 slots/s. These runs say nothing about them on a faster CPU, in a pool of several workers, or at MTU 1500.
The stores and the publisher use twice the CPU with stripes and full details, also between versions, and `cluster up` takes three to four times as long. Neither was profiled,
and the runs do not separate the stripes' part from that of the details.
