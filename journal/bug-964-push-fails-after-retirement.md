# Bug 964: a push failed after a retired generation's sites were removed

**Found by.** An independent tester of the fixes of restores and keys.

**How it showed.** After "Retire the old generation" and the removal of its sites, `init push` of generation 2 asked for a revocation that had taken place.

**Cause.** The fix of [bug 921](bug-921-revocation-misses-moved-site.md) read only this site's ledger. A revocation in another site reaches its statement alone.

**Fix.** Keys that the statement revokes no longer count.

**Test.** The scenario `push_fails_after_retirement`.

**Cost.** None.
