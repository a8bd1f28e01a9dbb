# A confirmed leader let a restarted store vote, but not serve

**Found by** an independent test, as a lead of stores, and in [the review of the waits](restart-waits.md).

**Symptom.** One store was dead, another restarted, and the operators could not reach each other. Every check was refused, although a confirmed leader ran. The same happened if
each operator had a dead store and an empty one.

**Cause.** `allows_serving` required two complete stores of the other operator beside the leader, and a store votes only once it serves. That condition proved nothing: the other operator may lie, so the rule for votes never relied on it.

**Fix.** A store that holds everything that a confirmed leader reports has caught up.

**Tests.** `confirmed_leader_recovers_a_store_beside_a_dead_one_without_help_from_the_other_operator`. The election model now recovers its store without any report of the other operator, and has the same 384,023 and 1,399,067 states.
