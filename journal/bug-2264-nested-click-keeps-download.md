# Bug 2264: a sandboxed popup keeps its link's file if a listener clicks another link

**Found by.** An independent tester of the fix of [bug 2100](bug-2100-stale-navigation-report.md), which caused it.

**How it shows.** An unlisted page's sandboxed frame opens a listed popup. A link there starts a download, and its listener clicks a second link. The file stays.

**Cause.** `beforeunload` does not tell which of the task's clicks navigates, and the content script reports the last one.

**Open.** No fix was attempted. That of bug 2100 stays, since that bug deleted an unlisted page's file, and such a popup's script can keep a file anyway ([bug 1043](bug-1043-navigated-tab-escapes-verdict.md)).

**Test.** The scenario `nested_click_keeps_download` is expected to fail.
