# Bug 1443: one old disk stopped all stores after a restart during a restore

**Found by.** An independent tester of the fix of bug 889.

**How it showed.** All nodes were killed at the first receipt for a restore's jump. One store restarted with its disk from before the restore. In about one attempt of three no node became ready until that disk was erased.

**Cause.** The other five had saved the jump, but not yet marked their disks as complete. So they waited for the sixth, which did not count them as evidence against its own history.

**Fix.** A certified jump that skips a store's version counts whether or not its sender's disk is complete.

**Test.** `old_disk_yields_to_an_interrupted_restore`.

**Open.** If the old disk's numbers have jumped since the backup too, no certificate orders the two histories, as in [bug 785](bug-785-old-quorums-displace-restored-history.md). It could yield once all five others have a higher restore prefix; that is untried. `known_issue_1443_old_disk_with_its_own_jump_yields_to_an_interrupted_restore` is expected to fail.

**Cost.** None.
