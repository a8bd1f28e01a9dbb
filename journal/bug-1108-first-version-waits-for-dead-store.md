# Bug 1108: stores that restarted during the first version waited for a dead one

**Found by.** An independent tester of the fixes of bugs 1045 to 1085.

**How it showed.** Five stores without seed files restarted while version 1 was staged, and waited for the sixth.

**Cause.** The first fix of [bug 1085](bug-1085-staged-first-version-hides-restore.md) made a store count as damaged while it held a staged first version.

**Fix.** That rule is gone. Since the fix of [bug 889](bug-889-late-workers-reuse-number.md), no state on a disk keeps the number from jumping, so bug 1085 does not need it.

**Test.** The scenarios `first_version_restart_waits_for_dead_store` and `staged_first_version_hides_restore`.

**Cost.** None.
