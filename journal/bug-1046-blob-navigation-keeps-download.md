# Bug 1046: a listed page kept a file that it downloaded by navigating to a `blob:` URL

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The page set `location` to a blob of the type `text/csv`. The warning appeared, and the file stayed.

**Cause.** Chromium sends no `onBeforeNavigate` for that navigation, and the content script reports only links with `download`, so the file had no page.

**Fix.** `onErrorOccurred`, which precedes the download, records the navigation by the rule of [bug 1041](bug-1041-named-target-blob-download.md).

**Test.** The scenario `blob_navigation_keeps_download`.

**Cost.** That of bug 1041.
