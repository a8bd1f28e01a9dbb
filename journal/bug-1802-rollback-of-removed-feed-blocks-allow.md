# Bug 1802: after a rollback restores the only, removed feed, `allow HOST` fails and its remedy is refused

**Found by.** An independent tester of the fixes of the list.

**How it showed.** Every `allow HOST` was saved, but exited with 2. The `feeds reset` that it named answered that no feed has been imported.

**Cause.** The fix of [bug 307](bug-307-allow-leaves-url-listed.md) cannot search restored entries of feeds, and a reset needs a present feed.

**Fix.** The search and the reset use one condition: a feed has been imported, even if it has been removed since. The message says that the reset unlists the restored entries.

**Test.** The scenario `rollback_of_removed_feed_blocks_allow`, and `reset_ends_a_rollback_that_has_restored_the_only_feed_after_its_removal`.

**Cost.** It caused [bug 2140](bug-2140-reset-without-feeds-removes-first-list.md). Until a reset, `allow HOST` still fails, as it does after any rollback that restores entries which no feed has.
