# Bug 1124: a download in a listed page's own window stays if a related tab has its origin

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The page opened an empty window and navigated it to a file. The window got the warning, and the file stayed.

**Cause.** The initial empty document counts as a commit, so the fix of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md) does not give the first navigation to the opener.

**Open.** No fix has been tried. The earlier fix stays, because bug 1041 deleted innocent files and bug 1046 needed only plain use.

**Test.** The scenario `own_window_keeps_download` is expected to fail.
