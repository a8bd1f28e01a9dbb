# Bug 2140: without a feed, `feeds reset` removed the first list

**Found by.** An independent tester of the fixes of the list, who read the code. A developer reproduced it.

**How it showed.** After a rollback had restored the only, removed feed, `allow HOST` named `feeds reset` to unlist its 10 entries. That command also removed the 20 entries of the first list, and exited with 0.

**Cause.** A reset removes the first list because the feeds replace it. The fix of [bug 1802](bug-1802-rollback-of-removed-feed-blocks-allow.md) allowed a reset without a feed, and kept that removal.

**Fix.** Without a feed, a reset ends only the temporary overrides. With one it removes the first list as documented, and the message of `allow` now states that.

**Test.** The scenario `reset_without_feeds_removes_first_list`, and `reset_removes_the_first_list_only_while_a_feed_remains_and_the_search_states_that`.

**Cost.** None.
