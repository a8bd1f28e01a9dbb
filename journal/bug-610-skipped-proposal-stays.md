# Bug 610: a proposal whose number was skipped stayed on disk

**Found by.** Simulator seed 11000511, after the fix of [bug 104](bug-104-reused-version-numbers.md).

**How it showed.** A store kept a corrupt delta file of a version that was never saved.

**Cause.** A node removed a losing proposal only when a saved version had the same number.

**Fix.** It also removes the files whose numbers a saved version skips.

**Test.** `proposal_whose_number_a_jump_skips_is_removed`.

**Cost.** None.
