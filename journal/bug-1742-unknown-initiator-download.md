# Bug 1742: a navigation without an initiator's origin belonged to the navigated page

**Found by.** The developer of the fix of bug 1527, in a review of the attribution of downloads.

**How it showed.** An unlisted page opened a listed link and then a `data:` file with the same `target`, or its sandboxed frame did so with any file. The verdict deleted the file.

**Cause.** The rule of [bug 945](bug-945-named-target-download.md) needs the origin from `webRequest`. Without it, the tab's own page was the default.

**Fix.** A `navigate` event, which the content script now reports for scripts too, shows that the initiator has the tab's origin. Without that report every connected page is a candidate. For an opaque initiator, the opener is one if it has an opaque document.

**Test.** The scenario `unknown_initiator_download_is_deleted`, with its variants.

**Cost.** A listed page that is connected to an unlisted one keeps a file that it downloads by such a navigation without a report: from a cross-origin frame, in a named empty window, or beyond 20 reports per second. That extends the remainder of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md).
