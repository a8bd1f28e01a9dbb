# Bug 1220: the category `removed (ticket 7)` was listed

**Found by.** An independent tester of the fixes of bugs 1141 to 1146.

**How it showed.** Such a row was listed without a report or a fault, as were `benign (ticket 7)` and `false positive [ticket 7]`.

**Cause.** The fix of [bug 1141](bug-1141-parenthesized-remark-unlists-row.md) knew only seven of the withdrawing words, and took the others for free text.

**Fix.** A category that starts with any withdrawing word and a remark never lists its row. It is a withdrawal if the remark is only a reference, and otherwise refuses the table.
In an unknown column, a withdrawal with a reference refuses the table.

**Tests.** The scenario `removal_with_remark_is_listed`, and `withdrawal_with_a_remark_is_certain_only_with_a_reference`.

**Cost.** A table with a category such as `legitimate (compromised)` or `false positive (reviewed)` needs a `row_filter`.
