# Bug 3006: one expiry that did not fit blocked all others

**Found by** an independent test, feeds 13.

**How it showed.** An expired entry stayed listed while 30 allowlisted entries lacked room.

**Cause.** All expiries were one update.

**Fix.** If they do not fit, they are ordered by their effect, with removals first, and a binary search finds the longest prefix that fits. The fault appears once none fits.

**Tests.** `expiry_that_does_not_fit_delays_no_other`, and the scenario `full_list_blocks_all_expiries`.
