# Bug 867: a damaged delta exhausted the download budget

**Found by.** An independent tester of the embedded client.

**How it showed.** The only mirror had one flipped bit in a large delta. Its retries used up the budget, which then forbade the intact snapshot.

**Cause.** Each retry was charged, and the snapshot was chosen only after ten minutes.

**Fix.** After a damaged file, the client takes the snapshot as soon as one more failure would leave no budget for it.

That snapshot may use the eighth by which deltas overdraw the budget, so a failed delta of up to that size does not forbid it. The bound on all bytes is the same.

**Open.** If a recent snapshot and the failed deltas leave no room even then, the client waits for a repaired mirror or a later range delta. It reports the fault.
A snapshot would exceed the promised budget. Ending the retries until the budget has refilled was rejected: one corrupted transfer would then stop the updates for hours.

**Test.** `retries_of_a_damaged_delta_leave_the_budget_for_a_snapshot` and `first_failure_of_a_delta_leaves_the_budget_for_a_snapshot`.
`known_issue_867_failures_beyond_the_overdraft_leave_the_budget_for_a_snapshot` is expected to fail.

**Cost.** Near the limit, a client may fetch a snapshot although its next mirror has the delta.
