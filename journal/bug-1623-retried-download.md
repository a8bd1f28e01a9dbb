# Bug 1623: "Retry" of a download got the first attempt's verdict

**Found by.** An independent tester of the extension.

**How it showed.** A file that had been listed since the first attempt stayed, and one that had been removed from the list was cancelled.

**Cause.** A retry has no request of a tab, so it was matched with the first attempt's redirect chain and its answered checks.

**Fix.** A chain that has become a download or a document is copied, and its answered checks are repeated.

**Test.** The scenario `retried_download_uses_old_verdict`, in both directions.

**Cost.** A retry or a saved page needs a check of its own, and its warning opens in a new tab.
