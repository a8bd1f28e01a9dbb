# Bug 1145: `false positive (no longer hosted)` cancelled no listing

**Found by.** An independent tester of the fixes of bugs 1101 to 1105.

**How it showed.** The entry stayed listed without a fault.

**Cause.** The test for a negation preceded the rule of [bug 1105](bug-1105-withdrawing-clause-cancels-no-row.md).

**Fix.** That rule comes first.

**Test.** The scenario `negated_remark_cancels_no_row`.

**Cost.** None.
