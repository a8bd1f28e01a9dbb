# Bug 1041: a listed page deleted the download of an unlisted page's `blob:` document

**Found by.** An independent tester of the extension's fixes.

**How it showed.** An unlisted page opened a listed link and then its own `blob:` document with the same `target`. That document saved a file, and the verdict deleted it.

**Cause.** The fix of bug 942 gave every empty or `blob:` document the checks of the tab's previous page, whichever page had created it.

**Fix.** A navigation belongs to the pages that have its initiator's origin, among the tabs that are related by openers. A verdict applies only if it applies to all of them.
The origin is that of the request's initiator or of the `blob:` URL. For `about:blank`, the content script reports it.
A tab's first navigation belongs to its opener, and a request with the origin of the tab's own page to that page, unless the referrer names another (bug 945).

**Test.** The scenario `named_target_blob_download_is_deleted`, also with one origin, with `about:blank` and with a blob that is the file.

**Cost.** No event distinguishes the scripts of two connected pages of one origin. Bugs [945](bug-945-named-target-download.md) and [1043](bug-1043-navigated-tab-escapes-verdict.md) have the present rule for them.
