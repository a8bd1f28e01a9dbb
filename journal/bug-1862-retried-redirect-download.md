# Bug 1862: "Retry" saved a cancelled download if only an earlier hop of its redirects was listed

**Found by.** An independent tester of the fix of [bug 1623](bug-1623-retried-download.md).

**How it showed.** A listed URL redirected to an unlisted file, and the verdict cancelled the download. After "Retry" in the list of downloads, the file stayed without a second warning.

**Cause.** Chromium retries the final URL, and the extension found a download's redirect chain by its first.

**Fix.** In Chromium 156 a retry has no `webRequest` event, no referrer and no field that names the first attempt, while a link and "Save link as" have a request of a tab.
A download without a request, a referrer and an extension as its source now continues the latest chain that ends at its URL, if that has become a download. Each interrupted download of that URL in the browser's list must have come from that chain's first URL.

**Test.** The scenario `retried_redirect_uses_wrong_hops`. Its variant `--other-source` shows that an extension's download of the final URL stays. `retry_after_restart_keeps_download` is expected to fail.

**Cost.** One search of the list of downloads for such a retry. The file still stays if the chain is no longer in memory, as after a restart of the browser, or if a recent request or another interrupted download makes the source ambiguous.
