# Results of the runs on separate machines

The method and the earlier runs are in [final-check.md](final-check.md). The "second check" was a set of scripts that is not in
the repository, so only the product's own checks can be repeated. `audit` then accepted any number of missing ticks and short client links.

These runs used release builds on 47 AMD EPYC virtual machines with GFNI. Each operator had 8
worker machines of 5 vCPUs, 8 frontend machines and 3 store machines of 4. The clients ran on 8 machines, one of them
the publisher's. Traffic crossed tunnels with a round trip of about 3 ms. Speeds of such machines vary by up to a factor
of 2. Each run was made once.

| Deployment | Records | Clients and slots | Load | Updates | Freshness bound | Server datagrams |
|---|---|---|---|---|---|---|
| `reference` | 1M | 16; 20,480/s | 20,000 distinct lookups/s | 1,000 changes every 20 s | 600 s | 59,000 bytes |
| `reference`, prefilter | 200,000 | 16; 2,560/s | 4,000 realistic checks/s | 100 every 10 s | 20 s | 1,400 bytes |
| `fleet`, 2 s tick | 200,000 | 2,000; 1,000/s | 2,000 realistic checks/s | 100 every 20 s | 60 s | 1,400 bytes |
| `fleet`, 30 s tick | 200,000 | 2,000; 67/s | 2,000 realistic checks/s | 100 every 150 s | 600 s | 59,000 bytes |

An operator had 4 groups of 2 frontends in `reference`, and 8 frontends in `fleet`. A worker machine held up to 2
workers of each partition. A fault hits every process of its machine.

| Record | Product's check | Second check, which shares no code with the product |
|---|---|---|
| Every result, from [`replay`](../docs/workloads.md#replay) with `--client-range` | `verify-history` | Expected matches from the workload's files; one result per check; age and order of versions |
| `export` of every version from every store | | SHA-256 of the list that the workload's files give |
| Each machine's capture of what it sent, without drops | `audit` | One volume for each kind of link; no more ticks than the configured interval allows |

## Constant traffic

![Bytes per tick on each kind of link stay constant while the load changes and processes fail](../docs/images/traffic-audit.svg)

On commit `cae6e35`, `reference` ran alone for 130 s with the same 16 sessions. The plot shows 7 of the captures.

| Time | Event | Refused |
|---|---|---|
| 0, 15, 30 s | 0, 3,000 and 20,000 lookups/s | 0 |
| 45 s | 45,000 lookups/s | 337,598 of 675,000, all `queue_full`, the last ones in the second after the overload |
| 60 s | 20,000 lookups/s from here on | 0 |
| 70 s | An update of 1,000 changes | 0 |
| 80 s | A frontend is killed for 5 s | 0 |
| 92 s | A worker is wiped. It restarts after 3 s and is ready 20 s later | 0 |
| 100 s | A store is wiped. It restarts after 3 s and is ready 12 s later | 0 |

**All 1,674 links were constant: 6,700,253 identical ticks and 0 violations.** Of 10,032 missing ticks, 9,979 are those
of the three dead processes, and 53 are gaps of about 0.2 s or less at three other senders. All 2,082,396 answers were exact.

## Faults under load

On commit `918e452`, the four deployments shared the machines for 670 s. They went through 26 faults in a seeded random
order, and then the four of [the next section](#beyond-the-tolerance).

| | `reference` | With a prefilter | `fleet`, 2 s | `fleet`, 30 s |
|---|---|---|---|---|
| Checks | 13,400,000 | 2,681,135 | 1,341,762 | 1,339,322 |
| **Wrong, stale or missing results** | **0** | **0** | **0** | **0** |
| **Refusals in the 26 faults** | **0** | **0** | **8** | **0** |
| **Saved versions that all six stores export whole** | **34 of 34** | **67 of 67** | **34 of 34** | **5 of 5** |
| Oldest superseded version in an answer | 32 s of 600 | 18 s of 20 | 37 s of 60 | 244 s of 600 |
| Slots on time in the faults before the packet loss at 250 s | 99.998% | 100% | 98.5% | 96.9% |
| Slots on time with 1% packet loss and the rest of the 26 faults | 99.6% | 99.6% | 88.2% | 82.1% |
| Record of a listed link, p50 and p99, worst client machine, all 30 faults | 144 and 791 ms | 137 ms and 6.1 s | 2.1 and 14 s | 20 and 121 s |

A `fleet` slot needs 10 datagrams and has no second frontend, so 1% loss costs about a tenth of the slots. Their lookups
take a later slot. All 8 refusals came with that loss. Three were at a frontend that was cut off from its workers, which is a
[limit](../docs/threat-model.md#limits). Five checks timed out after the power loss of a frontend, when the last clients took over 30 s
to connect again.

The waits of `reference` follow. Each row covers the checks from its fault to the next. Recovery counts
from the end of the fault until the machine's processes report that they are ready, polled every second over the same network.

| Fault | Wait p99 / p99.9, ms | Recovery |
|---|---|---|
| None | 170 / 195 | |
| Frontend cannot send, 8 s | 164 / 186 | 1 s |
| Frontend cannot receive, 8 s | 157 / 167 | 1 s |
| Store's disk restored from a copy, and a power loss 4 s after its start | 158 / 178 | 3 s |
| Power loss of all six stores, 3 s | 156 / 165 | 3 s |
| Frontend paused, 6 s | 181 / 273 | 1 s |
| Power loss of a worker machine, 3 s | 156 / 162 | 3 s |
| Store's disk restored to its state of 92 s earlier | 156 / 162 | 2 s |
| Frontend partitioned, 6 s | 157 / 165 | 1 s |
| Store cannot receive, 8 s | 156 / 162 | 2 s |
| Worker machine partitioned, 6 s | 155 / 161 | 3 s |
| Clocks of a worker, a frontend, a store and a client machine 1 h behind, 10 s | 169 / 208 | |
| Clocks of a machine of each role 1 h ahead, 10 s | 170 / 200 | |
| Worker machine replaced, 42 s | 155 / 160 | 16 s |
| Publisher killed and wiped, 3 s | 157 / 202 | 12 s |
| **1% packet loss on all links, from here on** | 158 / 357 | |
| Frontend cut off from its workers only, 20 s | 507 / 681 | 1 s |
| Store paused, 6 s | 424 / 449 | 1 s |
| Publisher's disk full, 22 s | 167 / 361 | |
| Store's snapshot, state and a third of its other files corrupted | 161 / 369 | 12 s |
| Frontend machine replaced, 38 s | 847 / 1,000 | 2 s |
| Worker machine paused, 6 s | 782 / 836 | 2 s |
| Power loss of a store, 3 s | 462 / 482 | 2 s |
| Power loss of a frontend, 3 s | 226 / 453 | 2 s |
| Store partitioned, 6 s | 158 / 359 | 3 s |
| Store machine replaced, 39 s | 158 / 359 | 6 s |
| Store's disk full, 22 s | 156 / 358 | |
| Worker machine cannot send, 8 s | 275 / 522 | 2 s |

- Only 2.3% of the slots of `reference` are spare. With packet loss, the backlog of a frontend's absence lasts into the next rows.
- The replaced store derived version 1 from `--synthetic` and fetched only deltas. The corrupted and the wiped store fetched everything.
- The restored directories were not synced after the copy. Their snapshots and certificates were intact after the power loss.
- The wiped publisher waited a whole `min_version_interval_ms` before its first version: 120 s in `fleet`.

## Beyond the tolerance

The packet loss continued. Neither `fleet` deployment refused a check in these faults.

| Fault | Refused in `reference` | With a prefilter |
|---|---|---|
| Both frontends of a group cut off from their stores, 32 s | 0 | 14,062, from its 20th second |
| A client machine paused, 12 s | 26,753, its own checks | 0 |
| A client machine paused, 6 s | 11,517, its own checks | 0 |
| 4 of 16 workers per partition partitioned, 5 s; 3 of 10 in `fleet` | 82,640 | 558 |

No check that started more than 7 s after a fault was refused. Waits recover more slowly: in `reference`, p99 was still 1.0 s
from 30 to 60 s after the loss of the workers.

## Captures of the fault run

| | |
|---|---|
| Links; identical ticks | 29,152; 100,686,077 |
| Violations on server links, and from clients | 0 |
| Violations from frontends to clients | **5** |
| Client links with too few ticks for `audit`, which only the second check judged | 1,439 |

- Two concern a `fleet` client that was paused for 12 s. Its lease had expired, so it joined again, and a frontend sent it a
  handshake reply and a status. Those are the [admission exception](../docs/threat-model.md#exceptions-to-constant-traffic), but `audit`
  requires a missing tick around them. The second check reported the same datagrams, and the faster requests of joining clients.
- Three are one `reference` tick, whose 111 datagrams left in three parts over 51 ms. Their count and bytes were exact, and the
  second check accepts them. Twice in that time no process of the machine sent anything for 20 ms.

A capture loses its end when its machine loses power or is replaced.

## Evidence for each promise

"Not covered" means by these runs. Most of those promises have [tests](../docs/testing.md#promises).

| Promise | Evidence |
|---|---|
| P1: traffic does not show activity | A client's volume was the same idle, loaded, overloaded and in every fault |
| P1: keys, send times and metrics show nothing | Not covered |
| No log of a server has a URL | No site of the workloads is in the logs that the fault run left |
| P2: exact for one named, saved version, never a mix | 20,709,077 answers in the two runs, by both checks |
| P2: a client never goes back to an older version | The same answers |
| P3: a saved version survives and stays exportable | 140 versions from each of six stores, through power losses and full, old, corrupt and lost disks |
| P4: freshness, also for prefilter and cache | No answer beyond its bound. The clients of the cut-off group refused instead |
| P5: constant traffic through load, updates and faults; no burst after a pause | 107.4 million ticks, with the 5 reports above |
| P6: overload and shard loss only delay or refuse, with a reason | 2.2 times overload, and too few workers: one result for each check |
| One paused, dead or cut-off machine of any role causes no refusal | 26 faults in `reference`. **Missed** in `fleet` with 1% loss: 8 refusals |
| A worker fault costs no slot; 99.9% of slots are on time | `reference`: 99.998% without packet loss, and no slot lost in a worker fault. **Missed** with 1% loss, and in `fleet` while frontends fail |
| A `fleet` client leaves a silent frontend | No refusal while a frontend machine was replaced |
| A prefilter match is `suspected` at once, and stays so if refused | p99 at most 2.1 ms on machines that were not paused; no refusal dropped the flag |
| A version reaches `fleet` clients within 5 minutes | Not assured with faults: the slowest of 2,000 clients used a version for 244 s after the next, and for **344 s** in a similar run of `cae6e35` |
| A publisher outage stops no lookup; a full publisher disk stops no version | No refusal; no update took over 3 s while that disk was full, except one that waited for the minimum interval |
| Stores that all restart do not deadlock | Power loss of all six |
| An empty worker serves within 2 minutes, an empty store within 15 | 16 to 20 s and 12 s, at 1M records. Not covered at 16M |
| No common clock is needed | Steps of 1 h both ways changed neither answers nor rates |
| Client datagrams have at most 1,200 bytes | At most 1,151, on `cae6e35` |
| A malicious operator or worker causes no wrong answer and no leak | Not covered |
| Two publishers save one version per number; reseeds and large updates | Not covered |
| A full service refuses explicitly; no amplification; callers are isolated | Not covered |
| Sessions survive a NAT change; a suspended device trusts nothing expired | Not covered |
| Rolling upgrades, key rotation, new cells and generations cause no refusal; retention | Not covered |
