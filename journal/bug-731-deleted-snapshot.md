# Bug 731: After its stored snapshot was deleted, a running client stored no later prefilter

**Found by.** An independent tester of the embedded client.

**Symptom.** The agent reported `write_failed` on a healthy disk, and was `off` after a restart with the mirror down.

**Cause.** Saving a version needed the snapshot's file, and nothing wrote that again before the next rewrite, about 20 hours later. The same held for
a snapshot that a full disk had left in memory.

**Fix.** Saving a version copies a missing snapshot from the open file or from memory, and writes a missing log again. A failed copy is repeated after
four minutes at the earliest.

**Test.** `snapshot_that_was_deleted_or_kept_in_memory_is_stored_with_the_next_version`, and `scenarios/prefilter/cleared_state_directory_stays_empty.py`.

**Cost.** One write of the snapshot, which a full disk sees again at most every four minutes.
