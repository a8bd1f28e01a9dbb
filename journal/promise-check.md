# Independent check of the changes since 0.2.0

The question was whether real processes keep the promises, old and new, while nodes fail under load and a version follows every few seconds. The check was written from
the docs, by someone who wrote none of the code. **No run had a wrong answer, a stale answer or a lost version.**

## Method

[`run.py`](../experiments/promise_check/run.py) starts profile `fleet` on loopback with 3,000 records, a 4 s tick and a freshness bound of 40 s, for 270 s. Its clients are 150 sessions of `replay`
and five agents: one that keeps running, one that restarts with its present, an old, a damaged and an empty state directory, one without UDP, one without links, and one of 0.2.0.
Three writers publish concurrently, and a fourth runs `allow` and files that the guard must refuse. [`verify.py`](../experiments/promise_check/verify.py) shares no code with the product, and reads the stores through `export`.
It rejected a record with one altered detail, answer time, update, provisional result and prefilter file, each for its own reason.

| Promise | Check |
|---|---|
| P2, P6, eight served versions, state directories, streams | Every answer equals the model of its version, and no caller returns to an older one. A host and its path change together. Every row of `replay` has one result |
| P3, batching, the guard, the allowlist | Every version on all six stores equals the first list plus exactly the publications that were confirmed up to its number |
| P4, vouching after restarts | No answer comes later than the bound after a newer version was confirmed |
| Intact disks need no person | `status` reports every node ready within 90 s of each fault |
| Immutable prefilter files | No numbered file has two contents, at two polls a second |
| The pointer, the mode without links | That agent never answers, and `suspected` agrees with a version of the last 30 s |
| P5, paced links, streams | `audit` of a capture of all links, without drops |

| Scenario | Faults |
|---|---|
| `faults` | Kills, pauses, wipes and old disks of each role; a restart of everything; one whole operator killed, paused beyond the bound, restored from a backup and wiped |
| `restarts` | About 55 kills and pauses of up to six random nodes, four in a row |
| `partitions` | All frontends and one store of each operator miss versions beyond the bound. A second store of each restarts on their side, with an old and with an intact disk. An agent is paused meanwhile |
| `operators` | Each operator restarts, at the real tick of 30 s and bound of 600 s |
| `upgrade` | `rolling-restart` from 0.2.0 on its directories, under its `replay`; then its agent, on its state directory |

## Results

| Commit | Scenario | Answers | Versions | Oldest superseded version in an answer | Longest time until ready | Links that `audit` reports |
|---|---|---|---|---|---|---|
| `5b86128` | `faults` | 11,047 | 92 | 36.8 s | 4.8 s | 12 of 1,533 |
| | `faults --seed 2 --bulk-count 3000` | 10,668 | 64 | 37.0 s | 8.7 s | 4 of 1,551 |
| | `restarts` | 11,601 | 93 | 26.2 s | 3.2 s | 9 of 1,454 |
| | `partitions` | 8,662 | 63 | 37.0 s | 0.9 s | 8 of 1,418 |
| | `operators` | 2,685 | 23 | 150 s | 12.7 s | 10 of 1,378 |
| | `upgrade` | 11,250 | 20 | 17.2 s | | 130 of 1,426 |
| `cd73e81` | `upgrade` | 11,287 | 21 | 10.5 s | | 130 of 1,426 |
| `0ab3e12` | `restarts --seed 3 --bulk-count 3000` | 11,703 | 67 | 19.7 s | 3.9 s | 5 of 1,448 |
| `cee482a` | `faults` | 11,187 | 97 | 36.9 s | 4.5 s | 6 of 1,522 |
| | `restarts` | 11,539 | 92 | 26.4 s | 2.4 s | 4 of 1,454 |
| | `partitions` | 8,726 | 61 | 37.2 s | 0.8 s | 12 of 1,418 |
| | `upgrade` | 11,257 | 20 | 8.1 s | | 126 of 1,426 |

Both scenarios of `upgrade-from-0.1.0` passed on `cd73e81`.

`audit` passed no capture as a whole. Each of its reports has one of three causes, none of which breaks P5. [Its page](../docs/testing.md#traffic-audit) now lists them; no rule was widened.

1. **A client link with under 8 responses** has no measured admission, so its join requests count as surplus ticks. The first runs also gave the agent without UDP different addresses for UDP and TCP, with the same effect.
2. **A client that joins during an outage** gets up to 59 statuses. If it then runs for only about ten ticks, `audit` takes the status for the tick's size.
3. **The upgrade changes the size of all 126 server links,** each exactly once.

`audit` now finds the end of a join before it infers the tick, and a link to a silent frontend takes the admission by another one. That removed the first two causes:
new captures of `faults`, `restarts`, `partitions` and `operators` had 2, 5, 12 and 2 reported links before, and none after. A link with under 8 ticks after its join now also has its volumes checked.

Until the publisher is upgraded, a new agent has no prefilter, and until the frontends are, no stream. It then answers by slots or refuses. The changelog says to upgrade the publisher first.
The first version of the verifier reported the missing `suspected` results of that time, and now excludes them.

## Weak points

- The list and the load are small, the machine had a load average of up to 130 on 32 vCPUs, and refusals have no limit. The runs say nothing about slots on time, or about the offsets among many leases.
- `SIGKILL` loses no unsynced write.
- Staleness counts from the return of `publish`, which is slightly after the save, and not from a renewal.
- P1 is covered only by the captures, and the watched directory not at all.
