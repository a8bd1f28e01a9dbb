# One or two frontends per client

## Problem

Sending every request to two frontends doubles the client's traffic and the operator's links. What does it buy?

## Measurement

The machines of [baseline.md](baseline.md). Profile `reference`, 1M records, 20,000 distinct lookups/s for 30 s. One
worker is stopped for 200 ms of every second; after 10 s one worker and one frontend of each operator are killed. With
one frontend per client the four groups have six leases each, so that the survivors have room. One run each.

| Frontends per client | Refused checks | Slots on time | Wait p99, worst process | Frontend CPU | Workers' link CPU | Client link CPU |
|---|---|---|---|---|---|---|
| 2 | 0 | 100% | 163 ms | 3.0 | 4.1 | 1.6 |
| 1 | 5,716 of 600,000 | 97.8% | 2,255 ms | 1.6 | 2.9 | 1.3 |

With one frontend a client needs a second to notice the silence and then a handshake. At 98% load its queue does not
recover for the rest of the run.

## Choice

`reference` and `small` use two: their callers wait for the answer. `fleet` uses one: the client's bytes are the scarce
resource, the prefilter has already said `suspected`, and a failover of two or three ticks fits the check's timeout.
