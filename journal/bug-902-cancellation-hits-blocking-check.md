# Bug 902: a cancellation ended another check with the same ID

**Found by.** An independent tester, as a lead. The developer of the fix reproduced it.

**How it showed.** Cancelling check 0 refused the first URL of a running batch of the same caller, and the submitted check continued.

**Cause.** Blocking checks and batches choose their own IDs, from 0, and `cancel_check` could not tell those from the program's.

**Fix.** It applies only to checks of `submit_check`. Among those with one ID it takes the oldest, as before, and the references now say so.

**Test.** `cancellation_skips_the_check_of_a_batch_with_the_same_id`.

**Cost.** The checks of a `CheckBatch` cannot be cancelled.
