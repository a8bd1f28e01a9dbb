# Bug 3433: a whole file counted as an interrupted download

**Found by** an independent test of the fix of [bug 3062](bug-3062-cut-at-line-end-removes-entries.md), which had caused it. No release has it.

**How it showed.** A feed's file had a modification time in whole seconds, as after `scp -p`, and the next had not. If that one lacked the last entry or a withdrawal, it was `incomplete`, and its changes waited for `removal_delay`. With a lost withdrawal its additions waited too. Later files of that kind waited again.

**Cause.** `curl -R` and `wget` leave exactly those times after an interruption. The guard never revised that guess, and knew only the number of cancelled entries.

**Fix.** The guess ends once a file that only its time had made incomplete has lasted for `removal_delay`, and returns with the next time in whole seconds. That is a flag of its own, because storing the file's time would outdate the complete download.
The feed's history also has the hash prefixes of up to 128 cancelled entries. A cut loses a withdrawal and keeps its entry, so a file that has none of those entries has lost no withdrawal.

**What remains.** The first such edit still waits if it withdraws the last entry, or lists a withdrawn one again. It has the bytes and the kind of time of a download that stopped before the last line. `is_complete = true` avoids the wait.

**Tests.** `whole_seconds_are_expected_until_…`, `file_that_drops_a_withdrawal_together_with_its_entry_…`, and the scenario `edit_after_whole_second_time_is_held`.

**Cost.** Up to 1 KiB of state for each feed. Of two successive downloads that both stop at a line end among their last five entries, the second applies at once if the first has lasted an hour.
