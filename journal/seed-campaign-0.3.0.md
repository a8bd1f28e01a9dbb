# The seed campaign of 0.3.0

The release was to pass 20,000 new seeds. **23,350 ran on its code: 23,345 passed, four showed an error of the simulator, and one still fails.** None had a wrong answer, a loss of data or a leak.

## The campaign on the release

Consecutive seeds from 60,000,000 ran on a Zen 4 at idle priority, most of them in profile `checked` with `-C target-cpu=native`. That took 20% less CPU time than `dev` for ten seeds, and another allocator gained nothing.
The last two rows have the same product code. One later change of the client, for [refusals in a drain](link-profile-change.md#refusals-in-a-drain), has only the seeds of the test suite.

| Commit | Seeds | Failed |
|---|---|---|
| 52e50f8b, 278b9c2e, 335bb997 and 5369b8a5 | 2,900 | 2 |
| de7676d5 | 5,700 | 4 |
| b6011df7 | 17,650 | 1 |

| Seed | What happened | State |
|---|---|---|
| 60000653 | A delayed request of an abandoned session closed its successor | [Repaired](link-profile-change.md#later-repairs) |
| 60001064 | A check ended with its most specific record during an outage | The [checker](client-queue.md) lacked that rule of the product |
| 60005600, 60006886, 60007545, 60007729 | A store did not repair a corrupt file | The file was in `abandoned-before-*`, which no store reads. The simulator no longer waits for its repair, and all four pass |
| 60023882 | Operator b was suspended for 16 s, and a frontend stopped responding to a client 0.8 s after it woke, under 40% loss | **Open,** with an expected-failure test. It also fails at 278b9c2e |

The cause of the last one is not established. The frontend's leases fell from four to one in that second, so it probably resumed the responses of sessions that had expired during the suspend, and removed them
in its next sweep, before the client's new session was admitted. Nothing on that path reads a lookup.

## The earlier campaign

It had 2,811 seeds on six vCPUs at the lowest priority, beside builds and tests.

| Code | Seeds | Selection | Failed |
|---|---|---|---|
| 58e3eadb | 1,520 | Consecutive, in six ranges from 40,000,000 | 0 |
| Two states between that and c91008cb | 200 | The same ranges, continued | 0 |
| The first of those | 98 | From 50,000,000: a change of the profile, with an intercepting operator or the schedule `SingleWorker` | 2 |
| c91008cb | 720 | Consecutive | 1 |
| c91008cb | 173 | From 50,002,000: a change of the profile, with the schedule `Malicious` or `SingleWorker` | 2 |
| With every repair below | 100 | Consecutive | 0 |

No seed with both a malicious operator and a change of the profile failed.

## The cost of a seed

A seed took 2.7 CPU seconds on busy vCPUs of a Zen 5, and up to 3.8 on saturated ones. A profile of 36 seeds is flat: the scan 15%, Ed25519 10%, AES-GCM 7%, memory copies 6%, BLAKE3 6%,
the kernel 6%, B-trees 5%, allocation 5%, and the simulator's own code 3%.

Every node of a simulation verifies the same signatures. The load generator already had a cache of valid ones inside `Trust`. It now belongs to the process, and the simulator enables it too. No check is weaker,
since the key, the message and the signature are all in an entry. Ten seeds took 24.4, 29.4 and 30.7 CPU seconds without it, and 21.9, 23.2 and 23.2 with it, in six concurrent runs of `dev` builds that also differ in other changes. The other costs are the work under test.

## Failures

Random seeds rarely combine a change of the link profile with a schedule that tolerates no late slot: 2% do. So seeds were also **selected by their plan**, which costs 10 ms each. Four of the five new failures
came from those, and each also fails at 58e3eadb. None was a wrong answer, a loss of data or a leak.

| Seed | What happened | Cause | Repair |
|---|---|---|---|
| 21002082, known | Three slots refused | A ticket of the previous profile displaced the client's lease | [Tickets hold for one profile](link-profile-change.md#later-repairs) |
| 50000232, 50001358 | No slots for 5 to 7 s after the only group restarted | A restarted frontend waited a whole rollout timeout for one worker that lacked the only valid version. Any restart of both members could do that | The wait applies only while an older version can be served |
| 50002695 | Two slots refused | A second table replacement dropped a table that the client still named. The store's wait left out the control ticks in which a frontend fetches the manifest, before its rollout timeout starts | The store waits five control ticks more, 0.5 s in `fleet` |
| 50004476 | Three slots lost | A joining client draws its group again when groups are added. It judged that by its previous request, and so released its lease with its first slots | It judges by the current tick |
| 40400341, not selected | One check of 247 clients timed out | Several versions restarted it, which is bug 843 | Later: [such a check has its timeout once more](client-queue.md#timeouts-after-new-versions-bug-843) |

Each repair has its seed in `tests/simulation/seeds.rs`. No checker changed, except that the test of the keys takes each key's size from its slot, so that it works across a change of the profile.
The first guess for 21002082 was the cause of 50004476.
