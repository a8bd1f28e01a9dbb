# Bug 1521: a file stayed although every open page was listed

**Found by.** An independent tester of the fixes of bugs 1342 and 1460 to 1504.

**How it showed.** A listed page's frame of another origin opened a named window and downloaded into it.

**Cause.** The fix of [bug 1460](bug-1460-opener-frame-keeps-download.md) gave a frame only the verdict of its origin.

**Fix.** For a download, it also has that of its page.

**Test.** The scenario `listed_page_frame_keeps_download`.

**Cost.** None.
