# `status` counted an isolated, outdated store as part of the quorum

**Found by** an independent test, stores 3.

**Symptom.** A store without replication links stayed ready at version 2 beside two at version 6, and another store was "safe to stop". After that stop no version was saved.

**Cause.** `versions_behind` counts only the certificates that a store has received, and a store's readiness needed no peer.

**Fix.** A store is ready only while it is [current](current-replicas.md). `check_store` also requires that the remaining stores have the highest version among the reports,
hear each other vote, and hear the leader or the other operator. It reads fields that earlier releases report too, so it holds during an upgrade.

**Tests.** `store_is_ready_while_it_hears_a_quorum_of_its_operator_and_another_party`, `store_that_cannot_save_a_version_is_not_ready_after_30_s`,
`store_may_stop_only_if_the_others_have_the_newest_version_and_hear_each_other_and_another_party`, and `scenarios/operations/status_counts_isolated_store.py`.
