# Bug 947: a listed page kept its download by evicting the report

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The page cancelled 1,100 download clicks before and after a real one, and its file stayed in about half of the trials.

**Cause.** Only 1,024 reports are kept, and the page of an evicted one was no candidate for an unreported download.

**Fix.** An eviction makes the page a candidate, as does the limit of [bug 946](bug-946-download-reports-stall-browser.md).

**Test.** The scenario `evicted_report_keeps_download`.

**Cost.** That of bug 946.
