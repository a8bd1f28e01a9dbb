# Bug 1922: some links of a listed sandboxed popup keep their file

**Found by.** An independent tester of the fixes of bugs 1860 to 1864.

**How it showed.** As in [bug 1860](bug-1860-sandboxed-popup-keeps-download.md), with `download`, `target=_top` or a listener that stops the propagation. b996226 deleted those files.

**Cause.** `reportLinkNavigation` skips those links, and since the fix of [bug 1742](bug-1742-unknown-initiator-download.md) an unreported one keeps the file.

**Open.** Reporting them is untried. The earlier fix stays, since it ends the deletion of innocent files.

**Test.** The scenario `sandboxed_link_keeps_download` is expected to fail.
