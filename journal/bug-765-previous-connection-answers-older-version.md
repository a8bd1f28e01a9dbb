# Bug 765: the previous connection answered from an older version

**Found by.** An independent tester of the client's fixes.

**How it showed.** After a change of `filter_source`, a URL was `not_listed` from version 3, and an earlier check of it then `listed` from version 2.

**Cause.** The order of versions is kept within each connection, and the previous one finished its queued checks.

**Fix.** Only the active connection answers. At a takeover the previous one's checks restart on the new one, in order and without a new admission, and it forwards any check
that still reaches it. One `AnsweredVersion` for both was rejected: each connection lowers it to its own newest version, and checks behind it would only time out.

**Test.** The scenario `previous_connection_answers_older_version`. `cancel_ignored_after_move` now detects the takeover with an unlisted URL, because a listed one waits behind the moved checks.

**Cost.** A lookup that is in flight at the takeover takes a second slot.
