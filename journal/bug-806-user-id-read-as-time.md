# Bug 806: a numeric `updated_by` column was read as a time

**Found by.** An independent tester of the fixes of the list.

**How it showed.** A row with `false positive` lost against an earlier row with a higher user ID, so the URL was listed.

**Cause.** The fix of bug 314 took every name that starts with `updated` for a time.

**Fix.** Only a suffix that names a time counts.

**Test.** The scenario `user_id_cancels_withdrawal`, and `only_a_column_that_names_a_time_orders_rows`, which fails on `updated_by` if the fix is undone.
