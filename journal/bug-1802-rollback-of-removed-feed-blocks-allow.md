# Bug 1802: after a rollback restores the only, removed feed, `allow HOST` fails and its remedy is refused

**Found by.** An independent tester of the fixes of the list.

**How it showed.** Every `allow HOST` was saved, but exited with 2. The `feeds reset` that it named answered that no feed has been imported.

**Cause.** The fix of [bug 307](bug-307-allow-leaves-url-listed.md) cannot search restored entries of feeds, and a reset needs a present feed.

**Open.** The failure is true to what the publisher knows, and the earlier silent success was worse. A reset that accepts removed feeds is untried.

**Test.** The scenario `rollback_of_removed_feed_blocks_allow` is expected to fail.
