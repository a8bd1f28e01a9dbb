# Bug 1085: a surviving proposal of version 1 hid a restore

**Found by.** An independent tester of the fixes of bugs 1004 to 1007 and 1021.

**How it showed.** One store had kept a staged version 1, and only the publisher had the backup. Lost numbers were confirmed again, and an agent answered `not_listed` for a listed URL.

**Cause.** Empty stores that complete version 1 counted as having lost nothing, so the fix of [bug 1021](bug-1021-completed-proposal-hides-restore.md) was not reached.

**Fix.** An empty store loses that state when it stages a version, and regains it by the rule of bug 1021.

**Test.** The scenario `staged_first_version_hides_restore`.

**Cost.** Stores that restart while a first version is staged recover like those that have lost their disks.
