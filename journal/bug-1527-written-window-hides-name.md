# Bug 1527: a window that is named after `document.write` can lose an unlisted page's file

**Found by.** An independent tester of the fixes of bugs 1342 and 1460 to 1504.

**How it showed.** As in [bug 1461](bug-1461-named-empty-window-download.md), but the listed page wrote into its empty window before it named it.

**Cause.** Probably `document.open()` removes the content script's listener, so the name is never reported.

**Open.** A `MutationObserver` could add the listener again. That is untried.

**Test.** The scenario `written_window_hides_name` is expected to fail.
