# Bug 1108: stores that restart during the first version wait for a dead one

**Found by.** An independent tester of the fixes of bugs 1045 to 1085.

**How it showed.** Five stores without seed files restarted while version 1 was staged, and waited for the sixth.

**Cause.** It is the cost of the fix of [bug 1085](bug-1085-staged-first-version-hides-restore.md).

**Open.** That fix stays, because it prevents a wrong answer. A first start needs all six stores in other cases too.

**Test.** The scenario `first_version_restart_waits_for_dead_store` is expected to fail.
