# Bug 1121: an unlisted page's empty document gets the warning of a link that it has opened

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The page opened a listed URL through a redirect of its own origin, and went to `about:blank`. Both tabs got a warning.

**Cause.** Since the fix of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md) a document belongs to the related tabs with its origin. The commit discards the tab's own origin first, and redirects count as origins.

**Fix.** A page has the origin of its document and of its frames, never that of a redirect. The page that an empty document has replaced stays a candidate until the content script has reported that document's origin.

**Test.** The scenario `unlisted_empty_document_gets_warning`.

**Cost.** None.
