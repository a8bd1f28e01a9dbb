# Bug 862: a frozen mirror restarted a catch-up

**Found by.** An independent tester of the embedded client.

**How it showed.** A client without links downloaded one snapshot of its healthy second mirror 12 times.

**Cause.** Each step begins at the first source since bug 207, and its older result replaced that of the previous step.

**Fix.** An old pointer keeps a newer result of the same catch-up.

**Test.** The scenario `frozen_mirror_restarts_catch_up`.

**Cost.** None.
