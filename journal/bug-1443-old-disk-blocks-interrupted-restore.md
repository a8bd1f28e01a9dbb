# Bug 1443: one old disk stopped all stores after a restart during a restore

**Found by.** An independent tester of the fix of bug 889.

**How it showed.** All nodes were killed at the first receipt for a restore's jump. One store restarted with its disk from before the restore. In about one attempt of three no node became ready until that disk was erased.

**Cause.** The other five had saved the jump, but not yet marked their disks as complete. So they waited for the sixth, which did not count them as evidence against its own history.

**Fix.** A certified jump that skips a store's version counts whether or not its sender's disk is complete.

**Test.** `old_disk_yields_to_an_interrupted_restore`.

**Open.** If the old disk's numbers have jumped since the backup too, no certificate orders the two histories, as in [bug 785](bug-785-old-quorums-displace-restored-history.md). Commit 9a3eb3d let it yield once all parties had a higher restore prefix. Wrong clocks can reverse that order ([bug 1884](bug-1880-intact-publisher-yields.md)), so it is undone. Three tests named `known_issue_1443_*` and the scenario `interrupted_restore_splits_history` are expected to fail.

**Cost.** None.

**Since 0.3.0.** [A declared restore](versions-declared-restores.md) replaces this mechanism. That entry has the present tests, and what remains open.
