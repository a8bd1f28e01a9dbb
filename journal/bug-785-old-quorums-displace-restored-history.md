# Bug 785: four old disks made the nodes of the restored history exit

**Found by.** An independent tester of the restores.

**How it showed.** Two stores of each operator returned with disks from before a restore. The publisher and the other stores exited and asked to be
erased.

**Cause.** The fix of bug 101 let any contradicting quorums decide.

**Fix.** Peers whose numbers precede the node's own restore do not count. A live history with wrongly low numbers still wins, because it jumps above
the returning one.

**Test.** The scenario `old_quorums_displace_publisher`.

**Cost.** Publishing stops until the four old disks are erased.

**Related.** The same tester saw stores that had caught up with the restored history stay ignored, which stopped all versions. They still reported
their receipt of a lost version. A store now omits a receipt that is not in its history
(`stores_that_signed_a_lost_version_without_saving_it_rejoin_the_restored_history`).
