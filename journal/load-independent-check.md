# Independent check of the promises, on one machine

The checker and the scenarios were written from the promises and the interface, separately from the servers and the client.

## Promises and their checks

| Promise | Check |
|---|---|
| P2: exact for one named, saved version; never a mix | `wrong_answer`, `unsaved_version`; URLs whose host and path change in one update |
| P2: a client never goes back (docs/protocol.md) | `version_regression` |
| P3: saved versions survive, and stay exportable (docs/versions.md) | `lost_version` at both operators, `unsaved_source`, `inconsistent_versions` |
| P4: freshness | `stale_version`, with the bound shortened to 10 s or 5 s |
| P5: constant traffic | `.ci/checks/traffic-audit`, from a packet capture |
| P6: overload and loss only delay or refuse, explicitly | `missing_result`, `duplicate_result`, `malformed_result` |
| Rolling restarts and tolerated faults cause no refusal | `too_many_refusals` with a limit of 0 |
| A publisher may always stop (docs/operations.md) | the same, in `publisher_crashes` |
| P1: privacy | A history cannot show it |

Not covered here: power loss (a killed process keeps its unsynced writes), one-way partitions, a frontend cut off from its
stores but not its clients, a malicious operator, packet loss and clock faults.

## Method

`.ci/checks/manual/fault-scenarios`: profile `small`, 200,000 or 300,000 records, 4 clients with 1,280 slots/s, 900 checks/s
unless the scenario is about load, and an update every 2 s. Six passes over the 11 scenarios, three with the prefilter, about
4 million results. The machine was shared with compilers and simulations, at a load average of 100 to 500 on 32 vCPUs.

**All passes: 0 wrong answers, 0 lost versions, 0 stale answers (the oldest was 9.6 s of the 10 s allowed), 0 missing results, and no
process exited by itself.** One reported version regression was a fault of the recording: see [load-generator.md](load-generator.md).

## Refusals in the last two passes

| Scenario | Checks | Refused | With prefilter | When |
|---|---|---|---|---|
| `rolling_restart`: every process, both operators overlapping | 34,200 | 0 | 0 | |
| `tolerated_faults`: `m` workers per partition, a frontend, a store and the publisher; killed, paused, partitioned, wiped | 59,400 | 0 | 0 | |
| `worker_pauses`: 200 ms every second, at 94% of the slots | 36,000 | 0 | 0 | |
| `publisher_crashes`: 11 kills or wipes, 45 to 495 ms into a publication | 45,000 | 0 | 0 | |
| `excess_faults` | 72,000 | 24,108 | 21,162 | Over within 4 s of the end of each fault. None when all six stores died for 3 s |
| `total_restart`: all processes dead for 2 s | 22,500 | 2,259 | 2,184 | Over within 5 s of the restart |
| `store_wipe`: all stores of one operator | 90,000 | 10,493 | 468 | `no_fresh_version` if the catch-up outlasts the 10 s bound; some began before the fault, from CPU starvation |
| `operator_wipe`: every disk of one operator, and the publisher's | 126,000 | 36,628 | 25,951 | Over 41 s and 30 s after the restart |
| `overload_2x` | 38,400 | 10,927 | 8,587 | Only `queue_full`, over within 1 s; answers within 1.9 s |
| `overload_10x` | 140,800 | 113,317 | 100,821 | The same; 100% of slots on time |
| `random_faults`: 128 faults, 3 or 4 at once | 10,792 | 1,265 | 214 | Around the times when both frontends of a group were down or reconnecting |

Above 4 million exported records, evenly spaced versions were compared: 5 to 10 per run, and all in `random_faults`.

In one run of profile `reference`, 3 workers per partition, a frontend per group, a store per operator and the publisher
were killed together and later paused together: 0 of 32,400 checks refused, p99 wait 155 ms.

The traffic audit found 0 violations on 202 links and about 95,000 ticks in each of four runs, at load averages of 120 to 320.

## Findings

1. **One late request delayed a session for ever.** A frontend received one request and sent one response per tick, so a
   backlog never drained. After one worker restart, or a 1.2 s pause of a frontend, the median wait rose from 220 to 750 ms in
   `small` (185 to 280 ms in `reference`) and stayed there. With no margin left, jitter dropped whole requests, which probably
   caused the first pass's 12 refusals in `tolerated_faults`. Responses now have room for 9/8 of a request, and no longer wait for spare shards. In
   `rolling_restart` the median wait fell from 748 to 206 ms.
2. **The refusal-free scenarios need CPU.** In the three passes at a load average of 300 to 500, link threads were 150 to 600 ms
   late, and those scenarios refused up to 95% of their checks, though never wrongly. Raising the processes' priority did not help.
   The first pass also had 2,824 refusals in `rolling_restart`, during and just after a load peak; about 1,700 of them came while only
   one frontend per group was serving. The same faults did not reproduce them on a quieter machine, so their cause is not established.
3. **A client needs about 2.5 s to return to a restarted frontend** in `small`, since it waits twice the deadline before it
   reconnects. Restarting the other frontend of the group sooner loses slots.
