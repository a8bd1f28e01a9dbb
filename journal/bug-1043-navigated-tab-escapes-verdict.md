# Bug 1043: a listed page escaped its verdict by navigating a tab with an unlisted page

**Found by.** An independent tester of the extension's fixes.

**How it showed.** Its `blob:` document in the opener's tab got no warning. A file that it downloaded through a window with an unlisted page stayed.

**Cause.** Only the page in the navigated tab was considered as the initiator.

**Fix.** The rule of [bug 1041](bug-1041-named-target-blob-download.md) finds the initiator in the related tabs. Its verdict then applies to the document as to a window that it has opened.

**Test.** The scenarios `blob_in_opener_outlasts_warning`, also with `about:blank`, and `download_in_opened_page_is_kept`.

**Cost.** That of bug 1041.
