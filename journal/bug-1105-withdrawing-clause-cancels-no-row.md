# Bug 1105: `false positive (ticket 7)` cancelled no listing

**Found by.** An independent tester of the fixes of bugs 1045 to 1085.

**How it showed.** With a `row_filter`, or after the first 1,000 rows, such a row was skipped and the entry stayed listed without a fault.

**Cause.** The fix of [bug 1082](bug-1082-ambiguous-clause-unlists-row.md) made every withdrawing clause doubtful, and its test no longer required a withdrawal.

**Fix.** An explicit withdrawal before a remark in parentheses is certain ([bug 1141](bug-1141-parenthesized-remark-unlists-row.md)).

**Test.** The scenario `withdrawing_clause_cancels_no_row`, and the restored case in `category_with_a_withdrawing_clause_needs_a_row_filter`.

**Cost.** A doubtful row, such as `removed 2026-01-01`, still cancels no other one.
