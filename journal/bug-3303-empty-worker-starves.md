# Bug 3303: an empty worker never gets a table while versions are frequent

**Found by.** An independent test, serving 4, and the run at full size (F4).

**How it showed.** With a version every 45 s, the worker discarded its slices after 16 versions and started again.

**Cause.** Stores kept and announced the newest 16 versions, whatever a transfer took.

**Fix.** A store keeps the diffs since each responsive worker's newest version or download, and lists those versions in that worker's assignment. A patch ends at the next large version, so a returning worker no longer fetches all large updates as one object. See [table transfers](table-transfers.md).

**Test.** `transfers::empty_worker_gets_its_table_while_a_version_arrives_in_every_tick` and `workers::worker_that_lags_gets_its_own_base_and_the_next_large_versions`.
