# Bug 1620: an interrupted listed download could be resumed after a restart

**Found by.** An independent tester of the extension.

**How it showed.** The connection broke before the verdict. After a restart of the browser, "Resume" saved the file without a warning.

**Cause.** `chrome.downloads.cancel` ignores an interrupted download, and only the service worker's memory had the verdict.

**Fix.** Such a download is erased from the browser's list, which discards its partial file.

**Test.** The scenario `resumed_download_is_kept`.

**Cost.** The list no longer shows that download.
