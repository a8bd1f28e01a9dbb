# Bug 1422: after a pause, `check` stayed at one URL for each round trip

**Found by.** An independent tester of the fixes of bugs 1068 and 1244.

**How it showed.** Its reader paused for longer than the freshness bound. The rate fell from 620 to 5 URLs a second.

**Cause.** The fix of [bug 1244](bug-1244-check-prints-expired-answer.md) repeated only the first expired answer, and new answers expired behind those.

**Fix.** It repeats all expired answers together.

**Test.** `expired_answers_are_repeated_together`.

**Cost.** None.
