# Bug 1141: the category `legitimate (compromised)` unlisted its row

**Found by.** An independent tester of the fixes of bugs 1101 to 1105.

**How it showed.** Such rows were not listed, and the feed had no fault.

**Cause.** The fix of [bug 1105](bug-1105-withdrawing-clause-cancels-no-row.md) took any benign word for a withdrawal, and ignored all that followed the parenthesis.

**Fix.** It needs an explicit withdrawal, such as `false positive`, and one remark that names no threat.

**Test.** The scenario `parenthesized_remark_unlists_row`.

**Cost.** None.
