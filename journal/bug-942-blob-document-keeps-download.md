# Bug 942: a listed page kept a download that it started from its `blob:` document

**Found by.** An independent tester of the extension's fixes.

**How it showed.** A page that is listed by path navigated to an HTML blob, which saved a file. The warning appeared, and the file stayed.

**Cause.** The commit replaced the page's checks by that of the `blob:` URL, which has only the origin.

**Fix.** An empty or `blob:` document inherits the checks of the tab's previous page, as it did those of an opener.

**Test.** The scenario `blob_document_keeps_download`.

**Cost.** None.
