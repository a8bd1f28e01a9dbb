# Bug 1527: a window that is named after `document.write` can lose an unlisted page's file

**Found by.** An independent tester of the fixes of bugs 1342 and 1460 to 1504.

**How it showed.** As in [bug 1461](bug-1461-named-empty-window-download.md), but the listed page wrote into its empty window before it named it.

**Cause.** `document.open()` removes the content script's listener, so the name was never reported, and a window without a reported name belonged to its opener.

**Fix.** A report may only remove candidates, so a missing one keeps the file. The content script reports that the window has no name as each navigation starts, and that report counts for this navigation alone.
A `MutationObserver` adds the listeners again, so that a listed page does not keep its file by `document.write`. The review for the same mistake found bugs 1740 to 1743.

**Test.** The scenario `written_window_hides_name`, also with a page that suppresses the event.

**Cost.** A listed page that suppresses the report keeps the file if a connected unlisted page has its origin. It could already do that by naming the window, as in [bug 1043](bug-1043-navigated-tab-escapes-verdict.md).
