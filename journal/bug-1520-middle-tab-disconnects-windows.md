# Bug 1520: an unlisted page's file was deleted after the user had typed into a third tab

**Found by.** An independent tester of the fixes of bugs 1342 and 1460 to 1504.

**How it showed.** A page opened a tab, which opened a named window with a listed page of the first one's origin. The user typed an address into the middle tab. The first page's download into that window was deleted.

**Cause.** The fix of [bug 1462](bug-1462-former-opener-stays-candidate.md) ended the chain of openers at the middle tab.

**Fix.** The tabs that it has opened stay connected to its opener.

**Test.** The scenario `middle_tab_disconnects_windows`.

**Cost.** None.
