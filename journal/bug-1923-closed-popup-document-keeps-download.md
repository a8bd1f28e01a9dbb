# Bug 1923: the document of a listed popup that has closed keeps its download

**Found by.** An independent tester of the fixes of bugs 1860 to 1864.

**How it showed.** As in [bug 1861](bug-1861-closed-popup-document.md), the document got its warning, but its file stayed.

**Cause.** Probably `findCreators` returns an empty candidate beside the closed page, which prevents a deletion.

**Open.** No fix was attempted.

**Test.** The scenario `closed_popup_document_keeps_download` is expected to fail.
