# Bug 1920: a window that a `blob:` document opens has no opener for the extension (also 1921)

**Found by.** An independent tester of the fixes of bugs 1860 to 1864.

**How it showed.** A window that a listed page's `blob:` document wrote got no warning, and the file of its `target=_blank` link stayed (1920). An unlisted `blob:` document's download through a named window with a listed page of its origin was deleted (1921).

**Cause.** `Tab.setOpener` never runs, evidently because Chromium omits `onCreatedNavigationTarget` for a `blob:` source.

**Open.** `tabs.onCreated` has `openerTabId`; that is untried. New tabs must then inherit the exclusion of [bug 1863](bug-1863-cleared-opener-popup-warning.md), or they get a false warning.

**Test.** The scenarios `blob_opener_window_gets_no_verdict` and `blob_opener_download_is_deleted` are expected to fail.
