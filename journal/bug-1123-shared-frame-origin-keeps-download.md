# Bug 1123: a frame's download stays if the opener has a frame of that origin

**Found by.** An independent tester of the extension's fixes.

**How it showed.** A listed page's frame navigated the tab to a file, which stayed.

**Cause.** The fix of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md) counts the opener as a candidate, even after a `noopener` link.

**Fix.** The content script reports whether a document has `window.opener`, and only tabs that this connects are candidates. This also ends the relation of all tabs after a restart of the service worker.
Another tab's frame is no candidate unless a connected page has its origin or a frame has opened the tab: Chromium refuses its navigation otherwise.

**Test.** The scenario `shared_frame_origin_keeps_download`, and "deletes the download of a listed page's frame although its opener has a frame of the same origin".

**Cost.** One more report for each document with an opener. An opener that has cleared `opener` before the first document is no candidate either.
