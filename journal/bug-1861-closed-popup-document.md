# Bug 1861: a listed popup's `blob:` document got no warning if the popup closed itself

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The popup navigated its opener, which had the same origin, to a `blob:` document and closed itself. That document stayed after the verdict.

**Cause.** The creators of a document are chosen at its commit, and only among the open tabs.

**Fix.** The pages of tabs that have closed within two seconds count too. They added only warnings until the fix of [bug 1923](bug-1923-closed-popup-document-keeps-download.md).

**Test.** The scenario `closed_popup_blob_gets_no_verdict`.

**Cost.** The cost of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md) lasts two seconds beyond the closing of the listed page.
