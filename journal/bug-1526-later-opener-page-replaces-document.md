# Bug 1526: a `blob:` document gets the warning of a page that its opener has gone to

**Found by.** An independent tester of the fixes of bugs 1342 and 1460 to 1504.

**How it showed.** A page opened an editor by a link, and then went to a listed page of its origin. The editor's own `blob:` document was replaced by the warning.

**Cause.** The ancestors of [bug 1464](bug-1464-blob-in-reachable-window.md) are tabs, not documents.

**Open.** Each commit could remove a tab from the others' ancestors. That is untried. The earlier fix stays, since it closes a way past the warning.

**Test.** The scenario `later_opener_page_replaces_document` is expected to fail.
