# Bug 1300: each operator can end with another history if the signers of a jump restart (open)

**Found by.** The developer of the fix of [bug 1022](bug-1022-late-survivor-stops-restore.md), in the simulator. It has not been shown on real processes.

**How it showed.** After a power loss during a restore, one store alone had the certificate of the jump. It stayed unreachable while a disk with later versions returned, and then
reached only one other store of its operator. The other nodes took the returning versions. No version was saved again.

**Cause.** A restarted store takes those versions once two stores of each operator have answered without the certificate, because it cannot catch up otherwise. The jump is then held
by one party, and one party alone makes no node give up its history.

**Open.** Erasing the stores and the publisher with the lower `saved_version` should end it. The jump was never confirmed. Waiting for all five other stores would only narrow it, and
would stop a restore whose store has died. Untried: a store could keep the dropped receipt, and yield once two stores of one operator have saved exactly that jump.

**Test.** `known_issue_1300_restarted_signers_keep_one_history_although_the_certificate_is_unreachable` is expected to fail.
