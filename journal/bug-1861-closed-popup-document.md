# Bug 1861: a listed popup's `blob:` document got no warning if the popup closed itself

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The popup navigated its opener, which had the same origin, to a `blob:` document and closed itself. That document stayed after the verdict.

**Cause.** The creators of a document are chosen at its commit, and only among the open tabs.

**Fix.** The pages of tabs that have closed within two seconds count too. Their checks form a superset of another candidate, so they add warnings and neither cause nor prevent a deletion.

**Test.** The scenario `closed_popup_blob_gets_no_verdict`.

**Cost.** The cost of [bug 1043](bug-1043-navigated-tab-escapes-verdict.md) lasts two seconds beyond the closing of the listed page.
