# Bug 1341: the extension's test suite could hang

**Found by.** A run of CI, once, at "replaces a suspected page that it cannot pause".

**How it showed.** The suite never ended, and had no timeout.

**Cause.** Probably the test's cleanup: the test ends just as the record arrives and the extension navigates its tab. Chromium drops `Target.closeTarget` if a navigation commits meanwhile, and Playwright's `page.close()` then waits without a timeout.
With a minimal extension, 4 of 6 tabs that were closed within 40 ms of `tabs.update` stayed open, and a second request closed each. The extension's own `tabs.remove` closed 15 of 15. The original hang left no trace that would confirm this.

**Fix.** `closeTab` repeats the request every 2 s. Every test and hook has a timeout of 180 s, and fails under its name.

**Test.** None of its own. The suite closes every tab through `closeTab`.

**Cost.** None.
