# Bug 1082: an ambiguous clause unlisted its row

**Found by.** An independent tester of the fixes of bugs 1004 to 1007 and 1021.

**How it showed.** A row with the category `phishing; whitelisted: never` was not listed, and the feed had no fault.

**Cause.** The fix of [bug 1007](bug-1007-longer-withdrawing-remark.md) took a test for doubt as a verdict.

**Fix.** Such a table is refused with the setting that decides it, as for the same text in an unknown column.

**Test.** The scenario `ambiguous_clause_unlists_row`, and `category_with_a_withdrawing_clause_needs_a_row_filter`.

**Cost.** A table with such categories needs a `row_filter`.
