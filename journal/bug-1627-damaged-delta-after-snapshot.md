# Bug 1627: a damaged delta after the newest snapshot stopped a client's updates

**Found by.** An independent tester of the embedded client.

**How it showed.** One bit of the delta from version 5 to 6 had flipped at the only mirror. Agents at version 5 stayed there until the next snapshot, up to 256 versions later,
while a new agent reached the served version from the same files.

**Cause.** Only a snapshot that was newer than the client's prefilter could replace a delta. The older snapshot and the intact merged deltas were never used.

**Fix.** The loader records which delta has failed. Once that is overdue, it also takes an older snapshot whose route avoids that delta, and continues from whichever prefilter has such a route.
Checks keep the previous prefilter until the target is reached. A change of network erases the record, since a mirror has chosen it.

**Open.** A delta that is missing for good. A client cannot tell it from a mirror that lags, and avoiding it caused [bug 1840](bug-1840-missing-delta-causes-snapshot.md). `known_issue_1627_missing_delta_within_a_merged_one_stops_no_update` is expected to fail.

**Test.** `older_snapshot_replaces_a_damaged_delta_only_if_its_route_avoids_that_delta`. The tester's script takes 13 minutes, and is not among the scenarios.

**Cost.** One snapshot of the download budget.
