# Bug 1042: `history.back()` to a `blob:` document removed it from its creator's verdict

**Found by.** An independent tester of the extension's fixes.

**How it showed.** A listed page's `blob:` document navigated to a second one and went back. In a window it got no warning, and in the page's tab its download stayed.

**Cause.** A history traversal inherited no checks, since the previous page need not have created the document.

**Fix.** A tab keeps the creator's checks for each `blob:` URL that it has committed, until all are `not_listed`.

**Test.** The scenarios `blob_history_outlasts_warning` and `blob_history_keeps_download`.

**Cost.** None.
