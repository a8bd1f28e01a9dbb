# Bug 1124: a download in a listed page's own window stays if a related tab has its origin

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The page opened an empty window and navigated it to a file. The window got the warning, and the file stayed.

**Cause.** The initial empty document counts as a commit, so the fix of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md) does not give the first navigation to the opener.

**Fix.** A window belongs to its opener for as long as it has its initial empty document, unless it has a name ([bug 1461](bug-1461-named-empty-window-download.md)).

**Test.** The scenario `own_window_keeps_download`, and "deletes a download in a listed page's empty window although its opener has the same origin".

**Cost.** None.
