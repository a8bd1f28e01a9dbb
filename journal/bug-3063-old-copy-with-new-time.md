# Bug 3063: an old copy with a new time counted as an edit

**Found by** a review of the stated limits.

**How it showed.** A restored file removed newer entries and relisted withdrawn ones.

**Cause.** Only its time could mark a copy.

**Fix.** A watched file with the bytes of an applied one that at least two others have followed is `outdated` if it lacks over five entries. A file that a process has listed as a standby precedes its term, also if the clock of its file system is ahead.

**Open.** A copy of the previous file equals the undo of a bad update, and applies. So does a copy that was never imported, or only relists entries. `known_issue_3063_…` is expected to fail.

No rule can close it. After the files A and B, of which B adds 20 entries, both cases run `cp A feed`, so even the command is the same:

| Case | Right result |
|---|---|
| B's entries are false positives, and a person undoes them. | They leave at once. |
| B's entries are threats, and a restore job copies A from a backup. | They stay. |

A date within the file does not help, since the undo has that of A too. A copy that keeps its time, as with `cp -p`, is `outdated`.
Holding a copy that only relists entries was considered again and not built. A feed whose entries leave and return can repeat its bytes, and the hold would then leave current threats unlisted.

**Test.** `copy_of_an_earlier_file_with_a_new_time_…`, `old_copy_of_a_standby_precedes_its_term_…`, and the rule in `file_model.rs`.

**Cost.** A deliberate return over two or more files needs `feeds accept`. Up to 1 KiB of state for each feed.
