# Bug 822: after "Proceed", a `blob:` download of that page was deleted

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The file disappeared although the user had accepted the origin in that tab.

**Cause.** The download's own URL was checked without a tab, and so without its accepted origins. The same held for an unanswered check that was stored for the next start of the browser.

**Fix.** The URL is checked in the tab that [bug 821](bug-821-unrelated-download-is-deleted.md) now identifies. No check is stored for an accepted origin.

**Test.** The scenario `proceed_deletes_blob_download`, and "keeps the downloads of a page that the user has accepted, and stores no check for them".

**Cost.** None.
