# Bug 512: `blindlist_update_config` deadlocked when it cancelled a move

**Found by.** An independent tester of the embedded client.

**Symptom.** The call never returned if the cancelled generation's `start_fetch` was waiting for a mutex of the calling thread.

**Cause.** Cancelling dropped the candidate connection, which joins its download thread, on the caller's thread and under the client's lock.

**Fix.** The call only tells that connection's threads to stop. The change thread joins them outside the lock. Stopping the client joins the change
thread, so no callback outlives the client.

**Test.** `cancelling_a_move_does_not_wait_for_its_blocked_fetcher`, and `scenarios/agent/update_config_blocks.py`.

**Cost.** None.
