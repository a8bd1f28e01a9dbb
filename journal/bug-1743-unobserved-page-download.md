# Bug 1743: the download of a page without a content script was deleted

**Found by.** The developer of the fix of bug 1527, in a review of the attribution of downloads.

**How it showed.** A `chrome:` page saved a `data:` file while a listed page with a frame waited for its verdict.

**Cause.** Only pages of three URL schemes were known to have no content script. For every other, the absence of a report excluded it.

**Fix.** Each top-level document reports itself, and is a candidate for unreported downloads until then. It can prevent a deletion, but not cause one.

**Test.** The scenario `unobserved_page_download_is_deleted`.

**Cost.** One more report for each document. Such a page widens the remainder of [bug 827](bug-827-ambiguous-download-is-kept.md).
