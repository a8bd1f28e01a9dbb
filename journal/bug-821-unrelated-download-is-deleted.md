# Bug 821: a listed page causes the deletion of another tab's download

**Found by.** An independent tester of the extension's fixes.

**How it showed.** An unlisted page's `blob:` or `data:` download was deleted while a listed page was open in another tab.

**Cause.** Since the fix of bug 205, `findSourceChecks` attributes a download without a request to every running page of its origin, or to all if it
has none.

**Fix.** Open, not attempted. The fix of bug 205 stays, because without it a listed page's file remains on disk in plain use.

**Test.** The scenario `unrelated_download_is_deleted` is expected to fail.
