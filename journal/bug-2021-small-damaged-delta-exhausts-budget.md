# Bug 2021: retries of a small damaged delta exhaust an unused budget

**Found by.** An independent tester of the client.

**How it showed.** The only source had one flipped bit in a delta of a tenth of the snapshot's size. 21 retries used the whole budget. The agent then
reported `budget_exhausted`, both after the file was repaired and after a later update had brought an intact snapshot.

**Cause.** The fix of [bug 867](bug-867-damaged-delta-exhausts-budget.md) reserves budget only for a snapshot that exists already. Each refill goes to the next retry.

**Open.** A client learns of a repair only by fetching the whole delta again. A reserve for a future snapshot would halve those retries, and so delay by hours a repair
that it now finds within 90 s. Not tried: a backoff for each source and damaged delta that grows until the retries cost less than the refill.

**Test.** The scenario `small_damaged_delta_exhausts_budget` is expected to fail, also with `--repair`.
