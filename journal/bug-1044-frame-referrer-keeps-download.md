# Bug 1044: the download of a listed page's frame stayed if another tab showed the frame's URL

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The page embedded a URL that was also open in another tab, and that frame navigated to a file.

**Cause.** The fix of bug 945 attributed any download to another tab whose URL was the referrer.

**Fix.** The referrer decides only for a top-level navigation, and only among the related tabs of [bug 1041](bug-1041-named-target-blob-download.md).

**Test.** The scenario `frame_referrer_keeps_download`.

**Cost.** None.
