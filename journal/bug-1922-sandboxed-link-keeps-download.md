# Bug 1922: some links of a listed sandboxed popup kept their file

**Found by.** An independent tester of the fixes of bugs 1860 to 1864.

**How it showed.** As in [bug 1860](bug-1860-sandboxed-popup-keeps-download.md), with `download`, `target=_top` or a listener that stops the propagation. b996226 deleted those files.

**Cause.** `reportLinkNavigation` predicted from a click whether the link would navigate the tab, and skipped those links. Since the fix of [bug 1742](bug-1742-unknown-initiator-download.md) an unreported one keeps the file.

**Fix.** The content script records each click, and reports its link only if the browser dispatches `beforeunload` during that task. That also fixes [bug 2100](bug-2100-stale-navigation-report.md).

**Test.** The scenario `sandboxed_link_keeps_download`, with its variants.

**Cost.** A sandboxed top-level page has a `beforeunload` listener, for which a navigation away from it waits.
