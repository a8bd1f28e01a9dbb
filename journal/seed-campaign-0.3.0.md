# The seed campaign of 0.3.0

The release was to pass 20,000 new seeds. **That was not reached: 2,811 ran,** on several commits, and one of them still fails. The campaign had six vCPUs at the lowest priority, beside builds and tests.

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
