# Bug 3063: an old copy with a new time counted as an edit

**Found by** a review of the stated limits.

**How it showed.** A restored file removed newer entries and relisted withdrawn ones.

**Cause.** Only its time could mark a copy.

**Fix.** A watched file with the bytes of an applied one that at least two others have followed is `outdated` if it lacks over five entries. A file that a process has listed as a standby precedes its term, also if the clock of its file system is ahead.

**Open.** A copy of the previous file equals the undo of a bad update, and applies. So does a copy that was never imported, or only relists entries. `known_issue_3063_…` is expected to fail.

**Test.** `copy_of_an_earlier_file_with_a_new_time_…`, `old_copy_of_a_standby_precedes_its_term_…`, and the rule in `file_model.rs`.

**Cost.** A deliberate return over two or more files needs `feeds accept`. Up to 1 KiB of state for each feed.
