# Bug 827: a listed page's `data:` download from an empty frame can stay on disk

**Found by.** The developer of the fix of [bug 821](bug-821-unrelated-download-is-deleted.md).

**How it shows.** A script of a listed page clicks a detached link of an empty or sandboxed frame, while an unlisted page with such a frame is open. The warning appears, and the file stays.

**Cause.** In Chromium 156 such a download causes no event of `webRequest`, `webNavigation` or the Navigation API, and its `DownloadItem` has no tab and no referrer.
The extension receives the same events whichever page started it.

**Fix.** In a document without `navigate` events, a script in the page's own world wraps `click` and `dispatchEvent` of links, and so reports a detached one. Other documents are not changed.

**Open.** A page can evade that with the method of another document, or by exceeding the limit of 20 reports. Its file then stays if another page with a frame is open, or if another extension is enabled.
Wrapping the methods everywhere would not help, since a frame that is still loading has no content script. Deleting the file regardless is bug 821, which loses the user's data.
The debugger's `Page.downloadWillBegin` names the frame, but needs a session before the page's first script, and so a bar for every navigation.

**Test.** The scenario `ambiguous_download_is_kept`. `inherited_click_keeps_download` is expected to fail, and so is `listed_page_image_download_is_kept`, whose PNG image stays although no other page is open.

**Cost.** A second content script runs in every frame. A page can detect the extension by the two methods.
