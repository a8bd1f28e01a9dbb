# Sizing profile `small`, and pacing `check`

## Problem

`cluster up` must answer on two cores with any list up to a few million records and any kernel. The profile's fixed load
(512 slots per 200 ms, in 50 ms batches) cannot: at 1,875,000 `max_records` both operators' slices hold about 1.5 GB, and
streaming them once takes longer than a batch, however few slots it has. A late scan is a refusal.

## Sizing

| Option | Result |
|---|---|
| Fixed load | Ruled out by the estimate above; not run. |
| Fewer slots only | Does not remove the cost per batch, which is the memory traffic; not run. |
| Measure, then lower clients, then slots, then lengthen the tick (chosen) | See below. |

The probe scans a 30,000-record table at two batch sizes and takes the fastest batch of each, so that load from other
processes at creation does not shrink the cluster for good. That table is in cache, so the cost per batch has a floor
of 6 GB/s. Single runs on a shared Zen 5 machine (load average 40 to 115 on 32 vCPUs), with no refusal in any:

| List | CPUs, kernel | Agent's slots | `cluster up` | Checks |
|---|---|---|---|---|
| 1,000 | 24, avx512-gfni | 32 per 50 ms | 2.7 s | 5,000 hosts in 8.1 s (97% of the slots) |
| 1,360,367 | 24, avx512-gfni | 128 per 200 ms | 21 s | 1,000 feed URLs in 8.9 s |
| 1,500,000 | 2, avx512-gfni | 128 per 1,600 ms | 78 s | 500 hosts in 22 s |
| 100,000 | 2, portable | 32 per 1,600 ms | 26 s | 500 hosts in 43 s |

The model covers only the scan. An idle cluster of 1,000 records takes 0.41 cores, 0.36 of them in link threads. Eight test
clusters at once on two loaded cores therefore starve the scans, and 4 of 25 tests failed; two at once pass.

## Pacing

A window of lookups in flight, which grows while results arrive within 60% of the check timeout, was enough for one
`check`. The guess that it would also do for several was wrong: a caller's share of the queue is the capacity divided by
the active callers, so four concurrent commands all got `queue_full` before any latency rose. The window now halves on
`queue_full` and the check is sent again, as long as another of its checks is in flight. Twelve concurrent commands then
completed 2,400 checks with no refusal.
