# Bug 1047: a page with many frames stalled other tabs through the content script

**Found by.** An independent tester of the extension's fixes.

**How it showed.** A page cancelled 19 download clicks per second in each of 400 frames. Another tab's requests stopped for 8 to 37 s.

**Cause.** The limit of bug 946 applied to each document and each second.

**Fix.** A frame's document sends at most 20 reports in its lifetime, and one more whenever it is restored. The last one marks its page as a possible source of unreported downloads.

**Test.** The scenario `frame_reports_are_unbounded` counts the ports of one frame, because 400 frames do not load reliably within a timeout.

**Cost.** Bug 827 also applies to a frame's downloads after that limit.
