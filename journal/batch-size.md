# Batch size against wait

## Problem

A larger batch uses the scan kernel and the sockets better, and every batch interval is paid about five times in the
wait: for a slot, for the frontend's batch, for the worker's tick, for the scan and for the worker's next tick.

## Measurement

The machines of [baseline.md](baseline.md), with the baseline kernel. Profile `reference`, 1M records, 13 + 3, 20,000
distinct lookups/s for 30 s with updates and no faults. One run each. Ranges are over the eight load processes, and CPU
is vCPUs busy over both operators. Every slot was on time, and no check was refused or wrong.

| Tick of the links | Slots per batch | `reply_delay_ms` | Slots/s | Wait p50 | Wait p99 | Scan CPU | Links and frontends | Client CPU per slot |
|---|---|---|---|---|---|---|---|---|
| 100 ms | 2,048 | 300 | 20,480 | 418-443 ms | 476-511 ms | 15.0 | 6.8 | 76 µs |
| 25 ms | 512 | 100 | 20,480 | 130-141 ms | 143-158 ms | 16.4 | 7.7 | 83 µs |
| 10 ms | 208 | 40 | 20,781 | 56-68 ms | 73-118 ms | 20.5 | 10.0 | 101 µs |
| 5 ms | 112 | 25 | 22,380 | 38-40 ms | 92-105 ms | 25.8 | 13.0 | 119 µs |

Client CPU is the link thread's, with the kernel's share, on machines whose traffic passes through a tunnel.

## Choice

5 ms, the shortest tried, still holds the load, but its p99 is no better than at 10 ms: the machines' own stalls
dominate. 25 ms costs 10% more CPU than 100 ms for a third of the wait, and 10 ms another 27% for half of that.
`reference` uses 25 ms. `fleet` waits 30 s for a slot anyway and uses 100 ms, the longest that fits its 1 s deadline.
