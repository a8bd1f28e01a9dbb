# Bug 1526: a `blob:` document gets the warning of a page that its opener has gone to

**Found by.** An independent tester of the fixes of bugs 1342 and 1460 to 1504.

**How it showed.** A page opened an editor by a link, and then went to a listed page of its origin. The editor's own `blob:` document was replaced by the warning.

**Cause.** The ancestors of [bug 1464](bug-1464-blob-in-reachable-window.md) are tabs, not documents.

**Fix.** The ancestors are gone. Pages of one origin that can reach each other share a renderer process, whose ID `webNavigation` reports, and a `noopener` tab gets its own. That also removes the cost of bug 1464.
Dropping an ancestor at its next commit would have let a later listed page target the window by its name without a warning.

**Test.** The scenario `later_opener_page_replaces_document`, also with a listed opener.

**Cost.** That of [bug 1740](bug-1740-cleared-opener-download.md).
