# Bug 785: four old disks made the nodes of the restored history exit

**Found by.** An independent tester of the restores.

**How it showed.** Two stores of each operator returned with disks from before a restore. The publisher and the other stores exited and asked to be
erased.

**Cause.** The fix of bug 101 let any contradicting quorums decide.

**Fix.** Peers whose numbers precede the node's own restore do not count. A live history with wrongly low numbers still wins, because it jumps above
the returning one.

That left an outage: two old disks of an operator stopped versions and lookups until somebody erased them. Without a leader they did not even exit. Now
a node also yields to higher numbers at two parties that include a quorum or the leader, unless a node of its own history has vouched or leads. A store
then exits with a temporary failure, and its next start moves the files into a subdirectory and refills.

Two parties suffice without a quorum or the leader if they show a certified jump that skips the node's version, and the node's own numbers have not jumped
since that jump's parent. Every restore jumps, so theirs is the later history whatever the clocks were. A node that has lost data does not yield to that, because
its own restore may be about to jump.

**Test.** The scenarios `old_quorums_displace_publisher` and `old_quorum_refills`,
`quorums_of_abandoned_disks_refill_and_keep_their_files_with_and_without_a_leader` and `abandoned_quorums_and_publisher_displace_no_restored_version`.

**Cost.** The subdirectory takes space until it is removed.

**Open.** If both histories have jumped since the backup, only the clocks order them. Old disks must then still be erased if they form a quorum, and wrong
clocks gave them the higher numbers or no publisher leads ([bug 2000](bug-2000-intact-stores-yield-to-old-disks.md)). After a second restore with other clocks, the nodes of the live
history hold the same files and see the same reports, and must not yield
(`known_issue_785_abandoned_quorums_of_both_operators_refill_without_a_leader`).

**Related.** The same tester saw stores that had caught up with the restored history stay ignored, which stopped all versions. They still reported
their receipt of a lost version. A store now omits a receipt that is not in its history
(`stores_that_signed_a_lost_version_without_saving_it_rejoin_the_restored_history`).

**Since 0.3.0.** [A declared restore](versions-declared-restores.md) replaces this mechanism. That entry has the present tests, and what remains open.
