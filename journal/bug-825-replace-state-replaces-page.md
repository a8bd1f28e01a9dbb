# Bug 825: an unlisted page that calls `replaceState` is replaced by a warning

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The scenario's unlisted page is replaced.

**Cause.** Not established.

**Fix.** Open, not attempted.

**Test.** The scenario `replace_state_replaces_unlisted_page` is expected to fail.
