# Bug 785: four old disks made the nodes of the restored history exit

**Found by.** An independent tester of the restores.

**How it showed.** Two stores of each operator returned with disks from before a restore. The publisher and the other stores exited and asked to be
erased.

**Cause.** The fix of bug 101 let any contradicting quorums decide.

**Fix.** Peers whose numbers precede the node's own restore do not count. A live history with wrongly low numbers still wins, because it jumps above
the returning one.

**Test.** The scenario `old_quorums_displace_publisher`.

**Cost.** Publishing stops until the four old disks are erased.
