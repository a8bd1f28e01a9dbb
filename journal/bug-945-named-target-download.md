# Bug 945: an unlisted download was deleted because its link targeted a listed page's tab

**Found by.** An independent tester of the extension's fixes.

**How it showed.** An unlisted page opened a listed link and then an unlisted file with the same `target`. The verdict deleted the file.

**Cause.** A navigation's download was attributed to the page in the navigated tab, whichever page had started it.

**Fix.** The candidates are all pages with the initiator's origin that can navigate the tab, and a deletion needs a listed verdict for each, as [bug 1122](bug-1122-two-listed-pages-keep-download.md) describes.
The tab's own page is no longer the default, which still deleted the file if both pages had one origin and the referrer had no path. Only evidence selects one page: the `sourceElement` of the `navigate` event, or a referrer with a path.

**Test.** The scenario `named_target_download_is_deleted`, and "keeps a download without a referrer path that targets the tab of a listed page with the same origin".

**Cost.** If a listed page's script navigates its tab to a file of another origin while an unlisted page of its origin is connected to it, the file now stays. See [bug 1043](bug-1043-navigated-tab-escapes-verdict.md).
