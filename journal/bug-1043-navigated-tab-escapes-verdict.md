# Bug 1043: a listed page escaped its verdict by navigating a tab with an unlisted page

**Found by.** An independent tester of the extension's fixes.

**How it showed.** Its `blob:` document in the opener's tab got no warning. A file that it downloaded through a window with an unlisted page stayed.

**Cause.** Only the page in the navigated tab was considered as the initiator.

**Fix.** The rule of [bug 1041](bug-1041-named-target-blob-download.md) finds the initiator in the related tabs. Its verdict then applies to the document as to a window that it has opened.

If a listed and an unlisted page of one origin were both candidates, the document still got no verdict. It now gets the warning of any candidate, since the listed page can write into it whichever has created it. Only a deletion needs all.

**Open.** The download of such a pair stays if a script has started it by a navigation and its referrer has no path. In Chromium 156, `location = url` in the listed page and `open(url, name)` or `popup.location = url` in the other
cause the same events of `webRequest`, `webNavigation`, `downloads` and the Navigation API, and a content script's stack trace omits the page's frames. Deleting the file is [bug 945](bug-945-named-target-download.md).
A listener in the page's own world was tried, whose stack trace has those frames. It tells the pages apart only for inline scripts: the traces are equal for a script file that both load, and empty for `setTimeout(location.assign.bind(location, url))`.
No further evidence would help against a hostile page, which can run its script in the other page.

**Test.** The scenarios `blob_in_opener_outlasts_warning`, also with `about:blank`, `download_in_opened_page_is_kept` and `shared_origin_document_gets_no_verdict`.
The test "known issue: keeps the download of a listed page's script if its opener has the same origin" shows the remainder, as do the expected failures `named_window_keeps_download` and `opener_frame_keeps_listed_path_download`.

**Cost.** If the unlisted page of such a pair loads a `blob:` or empty document by a script before the verdict, that document gets the warning too.
