# Which waits after a restart can end

## Problem

The manual listed five combinations of faults after which versions stop, and later all lookups. An independent test found a sixth. Two further cases had no safety argument.
A wait can end only if the waiting store can tell its situation from every run in which acting breaks a promise. So each case needs either a rule, or such a twin run.
The promises are agreement with one old disk and a malicious other operator, and the freshness bound with any number of old disks. No store [can recognize an old disk](versions-recovery.md#recovery).

## The six waits

| Situation | Result | Twin run |
|---|---|---|
| One dead store, one restart, and the operators are partitioned | [Ended](bug-3159-restarted-store-needs-other-operator.md) while a leader is confirmed | |
| At each operator one store is dead and one has lost its disk | Ended likewise | Without a leader: the four stores have saved a version that both survivors have missed |
| One dead store and one restart, without a confirmed leader | No safe rule | The two have saved a version with a leader that nobody else has heard, and the restarted one has an old disk. `stale_leader_recovers_no_store` is this run |
| Several stores of an operator restart, and no publisher leads | No safe rule | They have signed a successor while the third was cut off, and have old disks. The other operator denies it, or has old disks too. Vouching would answer from a superseded version |
| The other operator fails between staging and voting, and two stores restart | No safe rule | The two have signed receipts and have old disks. The other operator holds the certificate, and shows it later. The leader has seen no receipt in either run |
| A store is down at the first start or at a restore | No safe rule | One of the five has voted with the silent store, and has an empty disk again. The model finds this run, see below |

These are arguments on paper, except where a test is named. A publisher's word could replace some stores only if it were durable, and its disk is a cache.
Trusting intact disks would end the third, fourth and fifth row, and give up the promises above.

## The two cases without an argument

Both are now in the model checker. Each is safe under one more assumption, and has a counterexample without it.

| Case | Safe | Counterexample |
|---|---|---|
| Five seeded stores start without the sixth, and one of them has voted and been reset | If the other operator is correct: 654,723 states | With a malicious one, two versions get receipts |
| A leader stays cut off while `publisher_count` changes, and a store restarts from an old disk | After one change: 1 to 2, 1 to 3, 2 to 3 and 3 to 2. Also after 2 to 3 and back | After 1 to 2, 1 to 3 or 3 to 2, and back |

The tests keep the changes 1 to 2 and 3 to 2, since all of them took 62 s. The counterexamples are the two `known_issue_*` tests of `blindlist-agreement`.

**No rule closes the first.** The store receives the same reports as at a start at which the sixth store has never run. Only waiting for all six is safe, and a restore
would then depend on every machine. It needs a malicious operator, a reset to the seed file within the first version of a history, and a silent store.

**No rule closes the second.** The restarted store hears the leader, its confirmers, and a store that was cut off with them. None has seen the other count, so the run looks like one without any change.
A number for each configuration in the stores' files would reveal the reversal. That is a new setting, and a field that reports have no room for without a change of the protocol.
The procedure already excludes the run, because a change ends only when every publisher has restarted.
