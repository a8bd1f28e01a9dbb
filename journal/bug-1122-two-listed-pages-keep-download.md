# Bug 1122: a download stays if two listed pages of one host are related

**Found by.** An independent tester of the extension's fixes.

**How it showed.** One listed page opened another, which downloaded a file in a new window. The file stayed.

**Cause.** The fix of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md) requires one URL in all candidate tabs, where a listed verdict for each would do.

**Open.** No fix has been tried. The earlier fix stays, because bug 1041 deleted innocent files and bug 1046 needed only plain use.

**Test.** The scenario `two_listed_pages_keep_download` is expected to fail.
