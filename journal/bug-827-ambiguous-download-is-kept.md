# Bug 827: a listed page's `data:` download from an empty frame can stay on disk

**Found by.** The developer of the fix of [bug 821](bug-821-unrelated-download-is-deleted.md).

**How it shows.** A script of a listed page clicks a detached link of an empty or sandboxed frame, while an unlisted page with such a frame is open. The warning appears, and the file stays.

**Cause.** In Chromium 156 such a download causes no event of `webRequest`, `webNavigation` or the Navigation API, and its `DownloadItem` has no tab and no referrer.
The extension receives the same events whichever page started it.

**Fix.** Open. Deleting the file in both cases is bug 821, which loses the user's data. The debugger's `Page.downloadWillBegin` names the frame, but needs a session with every tab, and so a permanent bar.
A detached link has no event path to a content script. Replacing `click` in the page's own world would change every site, and a page could take the original from a frame without a content script.

**Test.** The scenario `ambiguous_download_is_kept` is expected to fail.
