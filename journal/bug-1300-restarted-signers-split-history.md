# Bug 1300: each operator can end with another history if the signers of a jump restart

**Found by.** The developer of the fix of [bug 1022](bug-1022-late-survivor-stops-restore.md), in the simulator. Real processes show it when they start on those files.

**How it showed.** After a power loss during a restore, one store alone had the certificate of the jump. It stayed unreachable while a disk with later versions returned, and then
reached only one other store of its operator. The other nodes took the returning versions. No version was saved again.

**Cause.** A restarted store takes those versions once two stores of each operator have answered without the certificate, because it cannot catch up otherwise. The jump is then held
by one party, and one party alone makes no node give up its history.

**Fix.** Two rules in `peers/evidence.rs` join that of [bug 1443](bug-1443-old-disk-blocks-interrupted-restore.md). None applies while a node of the own history has vouched.

1. If two stores of one operator have saved the jump and marked their disks as complete, the nodes that have lost data and then taken a version that it skips yield.
2. If neither operator has such a quorum, the jump's holders yield to two of the three parties that have lost data and then taken such a version. The jump must change no record, and have no staged successor.

**Safety.** Under rule 1, P3 requires that the jump continues, and its certificate proves that it is the later history. The yielding nodes have no quorum with complete disks, and a node that holds only its seed file's version stays. Under rule 2 both operators have two old or empty disks, and the jump has the records of its parent, from which the other history continues. Since [bug 1442](bug-1442-cold-start-waits-for-large-update.md) it carries no publication, and the next jump exceeds its number. Disks that merely return are complete, and so count for nothing in rule 2.

Both sides cannot yield by these rules at once: the conditions on complete quorums exclude each other, and only one history can have two of three parties.

**Rejected.** Keeping the dropped receipt needs a new file, and helps only the stores that have signed.

**Test.** `restarted_signers_keep_one_history_although_the_certificate_is_unreachable`, `completed_restore_and_seed_file_of_the_abandoned_history_do_not_displace_each_other`, and the scenario `interrupted_restore_splits_history --split`. `split_between_an_interrupted_restore_and_a_survivor_ends_in_one_history` has passed with all 729 choices of the six nodes' disks.

**Cost.** A publisher on the yielding side exits and must be erased, as after any restore.

**Failed attempts.** The first rule 2 let only incomplete disks yield, so one store that had marked its disk still stopped all others. The second did not count the survivor's disk as old, and left its operator waiting.
