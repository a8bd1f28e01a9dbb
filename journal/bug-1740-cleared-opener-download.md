# Bug 1740: an unlisted page's file was deleted after it had cleared a window's `opener`

**Found by.** The developer of the fix of bug 1527, in a review of the attribution of downloads.

**How it showed.** The page ran `open(listedUrl, 'viewer').opener = null`, and then opened a file in that window. The verdict deleted the file.

**Cause.** A tab that reported no `window.opener` counted as unreachable, although its opener keeps the window.

**Fix.** A related page with the origin of a candidate is a candidate too, unless the browser reports another renderer process for it. A page whose process is unknown, as after a restart of the service worker, is a candidate.

**Test.** The scenario `cleared_opener_download_is_deleted`.

**Cost.** At its limit of processes, Chromium can put a `noopener` tab into its opener's. The two pages then count as connected, as do those with a cleared `opener` (but see [bug 1863](bug-1863-cleared-opener-popup-warning.md)), with the remainder and the cost of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md).
