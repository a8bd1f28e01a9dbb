# Bug 1065: an invalid `feeds.toml` hid narrower entries from `allow`

**Found by.** An independent tester of the operator's tools.

**How it showed.** `feeds.toml` had a syntax error. `allow HOST` exited with 0 while a narrower entry of a feed stayed listed.

**Cause.** The search took a feed directory that it could not list for an empty one.

**Fix.** The command is saved and fails with that error, if any feed has been imported.

**Test.** The scenario `invalid_settings_hide_narrower_entries`.

**Cost.** `allow HOST` exits with an error while `feed_directory` or its `feeds.toml` is unreadable.
