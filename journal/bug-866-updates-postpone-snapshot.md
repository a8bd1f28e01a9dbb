# Bug 866: frequent updates postponed a snapshot for ever

**Found by.** An independent tester of the embedded client.

**How it showed.** A client without links that updated every five minutes never replaced a damaged delta by the newer snapshot.

**Cause.** Each update restarted the ten minutes for which a delta is retried.

**Fix.** Only a change of network restarts them. So does a restart of the process, because a mirror has chosen that time and could recognize a stored one.

**Test.** `frequent_updates_do_not_postpone_the_snapshot_that_replaces_a_damaged_delta`.

**Cost.** None.
