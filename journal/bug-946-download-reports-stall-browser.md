# Bug 946: a page stalled other tabs through the content script

**Found by.** An independent tester of the extension's fixes.

**How it showed.** A page clicked a download link 100,000 times and cancelled each. Another tab's requests stopped for 15 s.

**Cause.** The content script of bug 821 opened a port for each click, and the browser's main thread handles each port.

**Fix.** A document sends at most 20 reports per second. The last one marks its page as a possible source of unreported downloads.

**Test.** The scenario `download_reports_stall_browser`.

**Cost.** Bug 827 also applies to a page that exceeds the limit.
