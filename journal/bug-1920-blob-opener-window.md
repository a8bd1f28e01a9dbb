# Bug 1920: a window that a `blob:` document opens has no opener for the extension (also 1921, 2266)

**Found by.** An independent tester of the fixes of bugs 1860 to 1864. A tester of the failed attempt found 2266.

**How it shows.** A window that a listed page's `blob:` document writes gets no warning, and the file of its `target=_blank` link stays (1920). The same holds for a window that a frame's initial empty document opens, or a page whose loading was aborted (2266).
An unlisted `blob:` document's download through a named window with a listed page of its origin is deleted (1921). So is that of a page whose loading was aborted.

**Cause.** Chromium omits `onCreatedNavigationTarget` for such a source, so `Tab.setOpener` never runs.

**Failed attempts.** In Chromium 156 the `openerTabId` of `tabs.onCreated` names the active tab, also if another has called `open`.
The second attempt connected the new tab to the pages that had the initiator's origin at its creation, narrowed by the renderer process. It closed 1920 and 1921, but not 2266 or the case of an opaque initiator.
It caused [bugs 2260 to 2262](bug-2260-inferred-opener.md), among them the deletion of an unrelated page's file, and was reverted.

**Test.** The scenarios `blob_opener_window_gets_no_verdict`, `sandboxed_blob_window_gets_no_verdict`, `empty_frame_window_gets_no_verdict` and `blob_opener_download_is_deleted` are expected to fail.
`inferred_opener_window_gets_warning` shows that the verdict of an unrelated page does not apply.
