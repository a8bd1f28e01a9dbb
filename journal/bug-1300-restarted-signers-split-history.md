# Bug 1300: each operator can end with another history if the signers of a jump restart

**Found by.** The developer of the fix of [bug 1022](bug-1022-late-survivor-stops-restore.md), in the simulator. Real processes show it when they start on those files.

**How it showed.** After a power loss during a restore, one store alone had the certificate of the jump. It stayed unreachable while a disk with later versions returned, and then
reached only one other store of its operator. The other nodes took the returning versions. No version was saved again.

**Cause.** A restarted store takes those versions once two stores of each operator have answered without the certificate, because it cannot catch up otherwise. The jump is then held
by one party, and one party alone makes no node give up its history.

**Open.** Erasing the stores and the publisher with the lower `saved_version` should end it. The jump was never confirmed. Waiting for all five other stores would only narrow it, and
would stop a restore whose store has died. A tester has confirmed that remedy.

**Failed attempts.** Commit 9a3eb3d let the side without a complete quorum, or with one of the three parties, yield. That resolved all 729 choices of the six nodes' disks in the simulator, but lost
confirmed versions on real processes ([bugs 1880, 1882 and 1883](bug-1880-intact-publisher-yields.md)), and is undone. Keeping the dropped receipt would need a new file, and help only the stores that have signed.

**Test.** Three tests named `known_issue_1300_*` and the scenario `interrupted_restore_splits_history --split` are expected to fail.

**Since 0.3.0.** [A declared restore](versions-declared-restores.md) replaces this mechanism. That entry has the present tests, and what remains open.
