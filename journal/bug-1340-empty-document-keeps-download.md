# Bug 1340: a listed page kept the download of an empty document in its own tab

**Found by.** The developer of the fix of [bug 1121](bug-1121-unlisted-empty-document-gets-warning.md).

**How it showed.** The page went to `about:blank`, and that document saved a file. The warning appeared, and the file stayed.

**Cause.** The commit discarded the page before the empty document's origin was known, so the document had no creator.

**Fix.** That of bug 1121.

**Test.** "deletes the download of an empty document to which a listed page has navigated its tab".

**Cost.** None.
