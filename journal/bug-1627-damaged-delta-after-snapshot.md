# Bug 1627: a damaged delta after the newest snapshot stopped a client's updates

**Found by.** An independent tester of the embedded client.

**How it showed.** One bit of the delta from version 5 to 6 had flipped at the only mirror. Agents at version 5 stayed there until the next snapshot, up to 256 versions later,
while a new agent reached the served version from the same files.

**Cause.** Only a snapshot that was newer than the client's prefilter could replace a delta. The older snapshot and the intact merged deltas were never used.

**Fix.** The loader records which delta has failed. Once that is overdue, it also takes an older snapshot whose route avoids that delta, and continues from whichever prefilter has such a route.
Checks keep the previous prefilter until the target is reached. A change of network erases the record, since a mirror has chosen it.

A missing delta counts as failed once it is overdue and the source sends the first byte of a merged delta that covers it. The publisher writes that file no earlier, so a mirror
that merely lags lacks both.

**Failed attempt.** Avoiding every missing delta caused [bug 1840](bug-1840-missing-delta-causes-snapshot.md).

**Test.** `older_snapshot_replaces_a_damaged_delta_only_if_its_route_avoids_that_delta` and
`older_snapshot_replaces_a_missing_delta_only_if_the_mirror_has_a_merged_one_that_covers_it`. The tester's script takes 13 minutes, and is not among the scenarios.

**Cost.** One snapshot of the download budget, and one request for each retry of an overdue delta that a merged one covers.
A client that asks while a mirror refills after ten minutes, and has copied the merged delta but not the shorter one, fetches a snapshot that it could have avoided.
