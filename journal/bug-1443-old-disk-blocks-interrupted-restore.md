# Bug 1443: one old disk stopped all stores after a restart during a restore

**Found by.** An independent tester of the fix of bug 889.

**How it showed.** All nodes were killed at the first receipt for a restore's jump. One store restarted with its disk from before the restore. In about one attempt of three no node became ready until that disk was erased.

**Cause.** The other five had saved the jump, but not yet marked their disks as complete. So they waited for the sixth, which did not count them as evidence against its own history.

**Fix.** A certified jump that skips a store's version counts whether or not its sender's disk is complete. If the old disk's numbers have jumped since the backup too, no certificate orders the two histories. It then yields once a quorum of each operator and the publisher have a history with a later jump. A node that has lost data itself needs two of those three parties, if that jump is their newest version.

**Safety.** P3 covers a history if one operator has at most one old or empty disk, or if the publisher has seen its newest version. A complete disk yields only if both operators have two disks of another history and the publisher has that one too, so neither applies. Its history cannot continue without those nodes, and its files are kept. A malicious operator gains nothing against a node that has lost data: it could already claim complete disks. No node yields while one of its own history has vouched.

**Test.** `old_disk_yields_to_an_interrupted_restore`, `old_disk_with_its_own_jump_yields_to_an_interrupted_restore` and the scenario `interrupted_restore_splits_history`.

**Cost.** None. Old disks with their own jump that form a quorum belong to [bug 785](bug-785-old-quorums-displace-restored-history.md).
