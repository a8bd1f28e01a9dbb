# Bug 752: A publisher deleted another generation's prefilter files

**Found by.** An independent tester of the operator's tools.

**Symptom.** With the same `filter_directory` in two generations, both publishers were ready and a new client of the first was `off`.

**Cause.** A pointer of another generation counted as no pointer, so it was replaced and its files were removed.

**Fix.** If the pointer and its snapshot's manifest agree on another generation, the publisher writes nothing there, counts a disk error and is not
ready. It does not exit: versions continue, and it recovers by itself once the directory is emptied. A merely damaged pointer is still replaced.

**Test.** `publisher_changes_nothing_in_the_filter_directory_of_another_generation`, and `scenarios/operations/generations_share_filter_directory.sh`.

**Cost.** The directory of a retired generation must be emptied before another uses it.
