# Bug 821: a listed page caused the deletion of another tab's download

**Found by.** An independent tester of the extension's fixes.

**How it showed.** An unlisted page's `blob:` or `data:` download was deleted while a listed page was open in another tab.

**Cause.** Chromium names no tab for a download. The fix of bug 205 attributed one without a request to every running page of its origin, or to all if it had none.

**Fix.** A content script reports each download link through the Navigation API's `navigate` event, and `onBeforeNavigate` reports the navigations of all frames.
A download belongs to the page that reported its URL.

Sandboxed documents and initial empty documents get no such event, and neither does "Save image as". There the content script reports clicks on links in the document.
For a download that stays unreported, the candidates are the pages with a frame, an opaque origin, a context menu or no content script, narrowed by the download's origin.
A verdict deletes the file only if it applies to all of them, and never one from the downloads API of an extension. [Bug 827](bug-827-ambiguous-download-is-kept.md) is the remainder.

Another extension's popup causes no event, so its `data:` link was still taken for that of a listed page with a frame. The debugger's list of targets shows such documents without a session.
Polling that list every 250 ms missed a document that closes at once, as an offscreen document of an exporting extension does.
So an unreported download of unknown or opaque origin now stays whenever another extension is enabled, which `chrome.management` tells without a race. The polling is gone.

The browser's own interface can also start a `data:` download. In Chromium 156 with a display, "Create QR code" on an unlisted page saved a file that a listed page with a frame in another tab got deleted.
Its `DownloadItem` has no referrer, and no other event precedes it. So an unreported `data:` download without a referrer stays if it has the PNG type and signature.

**Test.** The scenarios `extension_popup_download_is_deleted`, whose variant `--instant` has the short-lived document, and `unrelated_download_is_deleted`, and the suite "extension with downloads in several tabs", with eight kinds of download.
`browser_image_download_is_deleted` has a hidden target in place of the menu, which headless Chromium lacks.

**Cost.** A content script runs in every frame, so the service worker now checks the sender of each message.
The extension needs the permission `management`. Any other enabled extension widens the remainder of bug 827, as any other page with a frame did before.
That remainder also includes a listed page's unreported PNG image. Any other type is still attributed by exclusion; no part of the browser's interface is known to save one in that way.
