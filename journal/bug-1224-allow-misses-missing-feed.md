# Bug 1224: `allow` missed the entries of a missing feed

**Found by.** An independent tester of the list and of the move to a new generation.

**How it showed.** A feed's file was absent. `allow HOST` exited with 0 while a narrower entry of that feed stayed listed.

**Cause.** The search covered the directory's files, and not the feeds of the state.

**Fix.** The command is saved and fails while any feed may list entries that its file lacks ([bug 307](bug-307-allow-leaves-url-listed.md)).

**Tests.** The scenario `allow_misses_entries_of_missing_feed`, and `search_below_an_allowed_host_fails_while_a_feed_lists_entries_that_its_file_lacks`.

**Cost.** That of bug 307.
