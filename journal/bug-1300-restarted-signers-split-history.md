# Bug 1300: each operator can end with another history if the signers of a jump restart

**Found by.** The developer of the fix of [bug 1022](bug-1022-late-survivor-stops-restore.md), in the simulator. Real processes show it when they start on those files.

**How it showed.** After a power loss during a restore, one store alone had the certificate of the jump. It stayed unreachable while a disk with later versions returned, and then
reached only one other store of its operator. The other nodes took the returning versions. No version was saved again.

**Cause.** A restarted store takes those versions once two stores of each operator have answered without the certificate, because it cannot catch up otherwise. The jump is then held
by one party, and one party alone makes no node give up its history.

**Fix.** If two stores of one operator have saved the jump and marked their disks as complete, the nodes that have lost data and then taken a version that it skips yield, unless one of them has vouched.
P3 requires that the jump continues, and its certificate proves that it is the later history. The yielding nodes have no quorum with complete disks, and a node that holds only its seed file's version stays.
[Bug 1443](bug-1443-old-disk-blocks-interrupted-restore.md) covers a jump that two of the three parties hold. In both rules only the lower number yields.

**Open.** A jump that one party holds without such a quorum. Erasing the stores and the publisher with the lower `saved_version` ends it, as a tester has confirmed. The jump was never confirmed.

**Test.** `restore_that_a_quorum_has_completed_displaces_the_survivors_history` and `completed_restore_and_seed_file_of_the_abandoned_history_do_not_displace_each_other`.
Two tests named `known_issue_1300_*` and the scenario `restarted_signers_split_history` are expected to fail.

**Cost.** A publisher on the yielding side exits and must be erased, as after any restore.

**Failed attempts.** A second rule let the holders of an unchanged jump yield to two parties that had lost data. It resolved all 729 choices of the six nodes' disks, but lost confirmed versions
([bug 1880](bug-1880-intact-publisher-yields.md)), and is undone. Keeping the dropped receipt would need a new file, and help only the stores that have signed.
