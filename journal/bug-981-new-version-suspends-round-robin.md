# Bug 981: a new version suspended the turns of the callers

**Found by.** An independent tester of the fixes of the client.

**How it showed.** After a new version, a caller's only lookup waited behind the whole queue of another caller.

**Cause.** The fix of [bug 843](bug-843-new-version-times-out-accepted-check.md) let nothing overtake a restarted check, even one that repeats no lookup.

**Fix.** A restart computes the spare slots again, and later callers may use those.

**Test.** The scenario `new_version_suspends_round_robin`.

**Cost.** None.
