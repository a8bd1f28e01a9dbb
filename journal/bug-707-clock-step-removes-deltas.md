# Bug 707: one forward step of the publisher's clock removed the prefilter deltas

**Found by.** Independent testers of the stores and of the operator's tools.

**How it showed.** One version with the publisher's clock 15 days ahead deleted 14 of 16 deltas that were under a minute old.

**Cause.** The newest issue time counted as the present.

**Fix.** The present is at most the latest time that a store has reported.

**Test.** The scenario `clock_step_removes_prefilter_deltas`.

**Cost.** None.
