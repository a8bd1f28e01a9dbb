# Bug 1461: an unlisted page's file was deleted if it targeted a listed page's empty window

**Found by.** An independent tester of the extension's fixes.

**How it showed.** A listed page ran `open('', 'download')`, and its unlisted opener of the same origin `open(file, 'download')`. The file was deleted.

**Cause.** The fix of bug 1124 gave every navigation of an initial empty document to its opener, but any connected page can target a window by its name.

**Fix.** The content script reports the name of an empty window, as it starts and again before it navigates. A named window has the same candidates as any other tab.
[Bug 1527](bug-1527-written-window-hides-name.md) has the present rule.

**Test.** The scenario `named_empty_window_download_is_deleted`, also with a name that is set later.

**Cost.** A listed page's download in its own named empty window stays if a connected unlisted page has its origin, as in [bug 1043](bug-1043-navigated-tab-escapes-verdict.md). Empty windows have a `beforeunload` listener.
