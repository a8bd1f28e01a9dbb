# Bug 1121: an unlisted page's empty document gets the warning of a link that it has opened

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The page opened a listed URL through a redirect of its own origin, and went to `about:blank`. Both tabs got a warning.

**Cause.** Since the fix of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md) a document belongs to the related tabs with its origin. The commit discards the tab's own origin first, and redirects count as origins.

**Open.** No fix has been tried. The earlier fix stays, because bug 1041 deleted innocent files and bug 1046 needed only plain use.

**Test.** The scenario `unlisted_empty_document_gets_warning` is expected to fail.
