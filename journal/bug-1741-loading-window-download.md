# Bug 1741: an unlisted page's file was deleted if it targeted a listed page's loading window

**Found by.** The developer of the fix of bug 1527, in a review of the attribution of downloads.

**How it showed.** A listed page opened a slow URL in a named window, and its unlisted opener of the same origin opened a file with that name.

**Cause.** Every navigation before a tab's first commit belonged to the page that had opened the tab. No content script runs there to report a name.

**Fix.** Only the first navigation does.

**Test.** The scenario `loading_window_download_is_deleted`.

**Cost.** A listed page's own second navigation of such a window has the remainder of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md).
