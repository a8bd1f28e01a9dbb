# Bug 3433: a whole file can count as an interrupted download (open)

**Found by** an independent test of the fix of [bug 3062](bug-3062-cut-at-line-end-removes-entries.md), which causes it.

**How it shows.** A feed's file has a modification time in whole seconds, as after `scp -p`, and the next has not. If that one lacks the last entry or a withdrawal, it is `incomplete`, and its changes wait for `removal_delay`. With a lost withdrawal its additions wait too. Later files of that kind wait again.

**Cause.** `curl -R` and `wget` leave exactly those times after an interruption, and the guard prefers a delay to a loss.

**What is left to try.** Stop expecting whole seconds once a file without them has lasted for `removal_delay`. `is_complete = true` avoids the wait.

**Test.** The scenario `edit_after_whole_second_time_is_held`, which is expected to fail.
