# Bug 1862: "Retry" saves a cancelled download if only an earlier hop of its redirects is listed

**Found by.** An independent tester of the fix of [bug 1623](bug-1623-retried-download.md).

**How it shows.** A listed URL redirects to an unlisted file, and the verdict cancels the download. After "Retry" in the list of downloads, the file stays without a second warning.

**Cause.** Chromium retries the final URL, and the extension finds a download's redirect chain by its first.

**Open.** A trace of a retry in Chromium 156 has no `webRequest` event, and its `DownloadItem` has an empty referrer and no field that names the first attempt.
Matching by the final URL would therefore also delete any other download of that unlisted URL without a request of a tab. That was not implemented.

**Test.** The scenario `retried_redirect_uses_wrong_hops` is expected to fail.
