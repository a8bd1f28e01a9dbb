# Bug 112: `status` called nodes safe to stop without evidence

**Found by.** Independent testers of the operator's tools and of the packaged set-up.

**How it showed.** One failed query made a frontend or the publisher "safe to stop", and a rolling restart missed 254 of 3,601 slots. A store with a
full disk counted towards the quorum. Generation 2 was "ready" by the reports of generation 1. Two rolling restarts could act on one verdict.

**Cause.** A missing report became a default view with no clients. The checker read neither `versions_behind` nor `generation`. Nothing serialized two
commands.

**Fix.** A node without a report is assumed to serve, and is judged by the other nodes alone. A store counts only if it has every saved version that
it knows of. A report of another generation is no report. Each step of `rolling-restart` holds a lock on the site directory from the verdict until the
host is back. `status` remains a query, and cannot reserve anything.

**Test.** `node_without_a_report_is_assumed_to_serve`, `store_that_lacks_a_saved_version_is_not_part_of_a_quorum`,
`second_restart_waits_until_the_host_of_the_first_is_back`; the scenarios `safe_to_stop_without_report`, `rolling_restart_with_failing_queries`,
`store_with_full_disk_counts_as_ready` and `status_of_other_generation`.

**Cost.** `rolling-restart` no longer starts a dead only publisher; start its unit.
