# An isolated, deposed leader stayed ready and answered from its old version

**Found by** an independent test, stores 8.

**Symptom.** 35 s after a successor had confirmed `allow X`, the former leader was ready, omitted X from `allow --list`, and refused `allow --remove X`.

**Cause.** Readiness, queries and the check of a shared `filter_directory` took `is_leader` for proof of being current. It lasts until a higher epoch is heard.

**Fix.** All three use [one predicate](current-replicas.md). A query waits for reports that arrive after it, which also closes the first second of a standby's isolation.

**Cost.** A query waits one or two replication ticks of 50 ms. During a history conflict, queries fail like writes.

**Tests.** `isolated_leader_is_not_ready_and_answers_nothing_from_its_old_version`, `standby_answers_no_query_in_the_first_second_of_its_isolation`,
`paused_leader_does_not_trust_the_reports_that_its_socket_has_queued`, and `scenarios/versions/deposed_leader_answers_from_old_version.py`.
