# Bug 1920: a window that a `blob:` document opened had no opener for the extension (also 1921)

**Found by.** An independent tester of the fixes of bugs 1860 to 1864.

**How it showed.** A window that a listed page's `blob:` document wrote got no warning, and the file of its `target=_blank` link stayed (1920). An unlisted `blob:` document's download through a named window with a listed page of its origin was deleted (1921). So was that of a page whose loading was aborted.

**Cause.** Chromium omits `onCreatedNavigationTarget` if the source has a `blob:` URL or its loading has failed, so `Tab.setOpener` never ran.

**Fix.** A tab that ends its first navigation without that event is connected to the pages that had the initiator's origin at its creation, narrowed by the renderer process. One of them must be able to omit the event.
If several remain, only their common checks warn, and a download needs all. New tabs inherit the exclusion of [bug 1863](bug-1863-cleared-opener-popup-warning.md).
The `openerTabId` of `tabs.onCreated` was tried first. In Chromium 156 it names the active tab, also if another has called `open`.

**Test.** The scenarios `blob_opener_window_gets_no_verdict` and `blob_opener_download_is_deleted`. `inferred_opener_window_gets_warning` shows that the verdict of an unrelated page does not apply.
`sandboxed_blob_window_gets_no_verdict` has an opaque initiator, and is expected to fail.

**Cost.** If several pages remain, the new tab counts as connected to each, with the remainder and the cost of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md).
A window with an opaque initiator still has no opener, and one whose first request is still running has none yet.
