# Baseline

The baseline is commit `ed08816887a861cdf749dd8e73d3b0584a404039`, the first on which the main job ran from start
to finish with the load generator. Speed work is measured against it.

## Profile `reference`, 1M records, 5 minutes

47 virtual machines (AMD EPYC, Zen 5) with 150 vCPUs: per operator 8 machines of 4 vCPUs for the 32 workers, 8 of 3 for
the frontends and 3 of 2 for the stores; 8 of 3 for the 16 clients. Server datagrams of 59,000 bytes. 20,000 distinct
lookups/s and an update of 1,000 changes every 30 s. One run.

| Figure | Value |
|---|---|
| Lookups, wrong, refused | 6,000,000, 0, 0 |
| Slots on time | 6,143,464 of 6,143,464 that finished within the window |
| Wait p50, per load process | 201 to 233 ms |
| Wait p99 | 215 to 288 ms |
| Longest wait | 320 ms |

The spread between clients was the reply backlog that never drained; see [schedules.md](schedules.md).

## Scan

`bench scan --records 1000000 --threads 4 --batch 512 --data-shards 13` on the 16 worker machines, all at once: 7,505 to
18,925 slots/s, median 11,717, which is 0.79 TB/s per vCPU. The baseline has only the `avx512-gfni` and `portable` kernels.
[scan-results.md](scan-results.md) compares single cores.
