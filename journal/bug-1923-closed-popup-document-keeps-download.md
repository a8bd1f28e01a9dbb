# Bug 1923: the document of a listed popup that had closed kept its download (also 2101)

**Found by.** An independent tester of the fixes of bugs 1860 to 1864. The developer of this fix found 2101.

**How it showed.** As in [bug 1861](bug-1861-closed-popup-document.md), the document got its warning, but its file stayed (1923). If the closed popup was unlisted, an open listed one with its origin got the file deleted (2101).

**Cause.** `findCreators` added the checks of a closed page only to a superset of another candidate, so that page could neither cause nor prevent a deletion.

**Fix.** The page of a tab that has closed within two seconds is a candidate like an open one. If only such pages qualify, and an open tab of the group has left a page with that origin in that time, the file stays.

**Test.** The scenarios `closed_popup_document_keeps_download` and `closed_popup_download_is_deleted`.

**Cost.** The remainder of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md) lasts two seconds beyond the closing of the unlisted page.
