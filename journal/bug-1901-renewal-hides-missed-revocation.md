# Bug 1901: a renewal before the push hides a revocation that has missed a key

**Found by.** An independent tester of the fixes of bugs 1800 to 1840.

**How it showed.** As in [bug 1823](bug-1823-restored-offline-machine-misses-generation.md), but the other generation was signed between the revocation and the push. That renewed the stolen key, and the push succeeded.

**Cause.** `KeyLedger::open` merges the root's `revocation_serials` into the site's ledger without that check.

**Open.** `init sign` could make the same check. That is untried.

**Test.** The scenario `renewal_hides_missed_revocation` is expected to fail.
