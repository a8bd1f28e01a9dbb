# What the fixes after a0def54 cost on the lookup path

Release builds of a0def54 and 79d86ea ran alternately, four times each, on one otherwise idle machine with 32 AMD EPYC vCPUs.

```sh
blindlist cluster up --dir DIR --profile fleet --tick-ms 5000 --clients 5500 --synthetic 1000000 --no-agent
blindlist load --client-config DIR/public/client.toml --filter-source DIR/filters --clients 5000 --records 1000000 --rate 200 --duration-ms 30000
```

The figures are the CPU seconds during `load`, in the order of the runs.

| Processes | a0def54 | 79d86ea | Change of the median |
|---|---|---|---|
| Workers | 233.2, 226.4, 227.0, 224.1 | 215.1, 210.0, 228.4, 226.8 | -3% |
| Frontends | 8.45, 8.35, 8.53, 8.43 | 8.36, 8.43, 8.71, 8.84 | +2% |
| Clients | 22.0, 21.7, 22.7, 21.9 | 22.5, 22.3, 23.7, 23.6 | +5% |

The ranges overlap in every row. No run had a wrong answer, a refusal or a missed slot. The median wait for a listed URL was 5.0 to 5.2 s before, and 5.0 to 5.1 s after.

A later comparison had three runs each:

| Processes | a0def54 | 5c618b1 | Change of the median |
|---|---|---|---|
| Workers | 213.0, 226.9, 241.1 | 223.6, 218.4, 226.2 | -1% |
| Frontends | 8.11, 8.65, 8.66 | 8.84, 8.57, 8.98 | +2% |
| Clients | 21.5, 22.4, 23.3 | 24.5, 23.7, 24.9 | +9% |

The clients' ranges do not overlap; their time includes the joins, which now fetch more. The median wait for a listed URL was 4.9 to 5.0 s before, and 5.0 to 5.3 s after. No run had a wrong answer, a refusal or a missed slot.

A third had three runs each:

| Processes | a0def54 | 37c7713 | Change of the median |
|---|---|---|---|
| Workers | 204.7, 204.3, 217.1 | 219.0, 218.8, 217.8 | +7% |
| Frontends | 7.49, 7.51, 8.51 | 7.73, 8.42, 9.05 | +12% |
| Clients | 19.2, 20.0, 22.3 | 21.4, 23.2, 24.8 | +16% |

Only the workers' ranges do not overlap. The cause was not examined; `load` runs about 2 s longer, and the workers scan throughout. The median wait for a listed URL was 4.8 to 5.1 s before, and 4.9 to 5.1 s after.
No run had a wrong answer, a refusal or a missed slot.

A fourth had three runs each, on a host whose other load fell from run to run:

| Processes | a0def54 | a9b12a0 | Change of the median |
|---|---|---|---|
| Workers | 266.1, 245.0, 210.2 | 259.9, 236.4, 215.7 | -4% |
| Frontends | 10.57, 9.92, 7.63 | 11.40, 9.94, 8.79 | 0% |
| Clients | 28.2, 26.1, 19.9 | 31.7, 27.9, 25.1 | +7% |

The ranges overlap in every row, but frontends and clients took longer in each pair of runs: by 0% to 15%, and by 7% to 26%. The median wait for a listed URL was 5.0 to 5.2 s before, and 5.1 s after.
No run had a wrong answer, a refusal or a missed slot.

This load is far below saturation, on a sixteenth of the planned list. The capacity at 16 million records was not measured again.
