# Bug 3005: `publish --update` succeeded, and the false positive stayed listed

**Found by** an independent test, feeds 9.

**How it showed.** An exception beside a delete was dropped. A permanent exception ended with the expiring one before it. A row with `false positive` was skipped.

**Cause.** Import took a delete for an entry, an exception replaced only an entry that was listed at that time, and a withdrawal cancelled only rows of its file.

**Fix.** An update keeps both the delete and the exception. An exception replaces a published record in either decision of its entry. A withdrawn row of an update is a delete, within the limits of [bug 3430](bug-3430-withdrawal-deletes-too-much.md).

**Tests.** `update_keeps_both_the_delete_and_the_exception_of_a_url`, `withdrawn_row_of_an_update_is_a_delete`, `permanent_exception_outlasts_the_expiring_one_before_it`, and the scenario `update_leaves_false_positive_listed`.

**Cost.** Such a row now overrides the feeds, as every delete does.
