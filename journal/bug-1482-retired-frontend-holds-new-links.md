# Bug 1482: one retired frontend kept new links from the stored directory

**Found by.** An independent tester of the fix of [bug 905](bug-905-stored-directory-marks-device.md), which caused it.

**How it showed.** A frontend was down while its cell was drained, and then started with its earlier files. At a tick of 30 s, agents with an old client file
refused all checks for about three minutes after each start, although they had stored both new directories.

**Cause.** The fallback to the stored directory required no session and no pending confirmation. The retired frontend gave sessions, was asked for a directory
that it lacked, and named an outdated directory of the other operator, which no current frontend served.

**Fix.** After 5 s, an operator that lists no version counts as one without a session. A confirmation of a directory older than the stored one does not delay the fallback.
One operator still cannot force the fallback to its own stored directory, because the other supplies the current one first.

**Test.** The scenario `retired_frontend_holds_new_links`.

**Cost.** None. The first 5 s remain, as in [bug 1481](bug-1481-old-client-file-refuses-checks.md).
