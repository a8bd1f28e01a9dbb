# Bug 3571: refusals after a restart of all stores, before slow transfers

**Open, and not traced.** Found by seed 1000701236, the only failure among 1,248 new transfer seeds. It fails in the same way on 3f93c033, before the speed work.

An erasure-coded cell has lanes that need 1.5 times `freshness_ms` for its table. All three stores of one operator restart, and four updates queue. The first two take 21 and 22 s,
while the publisher restarts and a worker of the other operator is suspended. One freshness bound after the stores' restart, a client refuses a check with `no_fresh_version`, and its prefilter is that old.

`known_issue_3571_restart_of_all_stores_before_slow_transfers_causes_refusals` expects the failure.
