# Bug 1066: a forwarded rollback unlisted restored records

**Found by.** An independent tester of the operator's tools.

**How it showed.** Mistaken withdrawals of a feed that fits only generation 2 were rolled back there. An unrelated rollback or replacement in
generation 1 unlisted the 100 restored records.

**Cause.** The fix of bug 1002 kept earlier removals, but not restored records.

**Fix.** A restored record belongs to no feed, so generation 2 cannot tell whether generation 1 has had it. The forwarded request now states
whether their feeds differ, and names the records that generation 1 had restored. If the feeds differ, every other restored record stays.

**Test.** The scenario `forwarded_rollback_unlists_restored_entries`, and
`replacement_removes_a_record_that_a_rollback_has_restored_in_both_generations` for the records that must not stay.

**Cost.** One more pass over the feed state, and the new field `has_different_feeds`, which an earlier release refuses. If the feeds differ and only a
repetition reaches generation 2, that keeps a restored record that the first attempt removed in generation 1. The command fails and says that the lists may differ.
