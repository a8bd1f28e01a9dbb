# Bug 2263: a page could cancel the timer that discards its clicks

**Found by.** An independent tester of the fix of [bug 2100](bug-2100-stale-navigation-report.md), which caused it.

**How it showed.** A listed, sandboxed popup dispatched a click on a link and cancelled the content script's timer. Its unlisted opener then opened that URL in the popup, and the verdict deleted the file.

**Cause.** All worlds of a document share the timer IDs. The click stayed recorded, and was reported at the next `beforeunload`.

**Fix.** A message of a `MessageChannel`, to which the page has no reference, discards the clicks.

**Test.** The scenario `cleared_timer_download_is_deleted`.

**Cost.** None.
