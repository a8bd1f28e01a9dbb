# Bug 1107: undoing a rollback unlists entries of the next generation's feed

**Found by.** An independent tester of the fixes of bugs 1045 to 1085.

**How it showed.** Two feeds overlapped, and one fitted only generation 2. A rollback in generation 1 restored entries that the other had withdrawn, and a second one undid that. Generation 2 unlisted them. Both commands failed with "different entries of the feed".

**Cause.** The fix of [bug 1066](bug-1066-forwarded-rollback-unlists-restored-entries.md) sends the end of a restored record as a delete, which the next publisher takes for an overridden report.

**Fix.** The request states how many of its first changes only name restored records. Such a record ends, and overrides no report.

**Tests.** The scenario `undone_rollback_unlists_next_feed`. `replacement_removes_a_record_that_a_rollback_has_restored_in_both_generations` has the records that must end.

**Cost.** The new field `restored_count`, which an earlier release refuses.
