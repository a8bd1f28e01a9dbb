# Bug 2100: the report of a navigation that never started got an unlisted page's file deleted

**Found by.** An independent tester of the fix of [bug 1860](bug-1860-sandboxed-popup-keeps-download.md), who saw it once. Its developer found the second case.

**How it showed.** A listed, sandboxed popup dispatched a plain `Event` named `click` on a link, or a listed popup cancelled its own navigation to a `data:` URL. Its unlisted opener then opened that URL in the popup, and the verdict deleted the file.

**Cause.** The content script's report stayed until the tab's next navigation, and counted as evidence that the popup had started that.

**Fix.** A sandboxed page reports at `beforeunload` ([bug 1922](bug-1922-sandboxed-link-keeps-download.md)), and clears the report there if no click has caused it. Any other page clears it when a listener cancels the `navigate` event.

**Test.** The scenario `stale_click_download_is_deleted`, with its variant.

**Cost.** One more report for each such navigation. Beyond 20 reports per second, the one that clears is omitted like any other.
