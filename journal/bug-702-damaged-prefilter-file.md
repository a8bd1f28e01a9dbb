# Bug 702: A damaged file in `filter_directory` left every new client `off`

**Found by.** An independent tester of the stores.

**Symptom.** After one flipped bit in the current snapshot, a restart and 20 versions, a new agent was `off` while the publisher reported no damage.

**Cause.** The publisher tested only that the files exist.

**Fix.** With each version it verifies the newest snapshot, its chunk list and the deltas after it. Damage counts in `damaged_files`, and a new
snapshot replaces the files.

**Test.** `damaged_snapshot_chunk_list_or_delta_is_replaced_with_the_next_version`, and `scenarios/prefilter/damaged_prefilter_snapshot_stays.py`.

**Cost.** One read of the snapshot for each version, beside the write of the same size for clients of 0.2.0.
