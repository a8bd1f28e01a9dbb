# Bug 1085: a surviving proposal of version 1 hid a restore

**Found by.** An independent tester of the fixes of bugs 1004 to 1007 and 1021.

**How it showed.** One store had kept a staged version 1, and only the publisher had the backup. Lost numbers were confirmed again, and an agent answered `not_listed` for a listed URL.

**Cause.** Empty stores that complete version 1 counted as having lost nothing, so the fix of [bug 1021](bug-1021-completed-proposal-hides-restore.md) was not reached.

**Fix.** The number jumps unless two stores of an operator have vouched since their start ([bug 889](bug-889-late-workers-reuse-number.md)), which completing an older proposal does not allow.

**Test.** The scenario `staged_first_version_hides_restore`.

**Cost.** That of bug 889.

**Failed attempts.** An empty store first counted as damaged once it had staged a version, which caused [bug 1108](bug-1108-first-version-waits-for-dead-store.md).
