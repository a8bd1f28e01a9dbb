# Bug 765: the previous connection answers from an older version

**Found by.** An independent tester of the client's fixes.

**How it showed.** After a change of `filter_source`, a URL was `not_listed` from version 3, and an earlier check of it then `listed` from version 2.

**Cause.** The order of versions is kept within each connection, and the previous one finishes its queued checks.

**Fix.** Open, not attempted.

**Test.** The scenario `previous_connection_answers_older_version` is expected to fail.
