# Bug 1901: a renewal before the push hid a revocation that had missed a key

**Found by.** An independent tester of the fixes of bugs 1800 to 1840.

**How it showed.** As in [bug 1823](bug-1823-restored-offline-machine-misses-generation.md), but the other generation was signed between the revocation and the push. That renewed the stolen key, and the push succeeded.

**Cause.** `KeyLedger::open` merged the root's `revocation_serials` into the site's ledger, although that revocation had not seen the site's keys.

**Fix.** Every command with the root key completes such a revocation: it revokes the site's keys on each host whose revocation only the root's ledger has. `init sign` then names those nodes as revoked.

**Test.** The scenarios `renewal_hides_missed_revocation` and `push_misses_host_with_other_name --renew`.

**Cost.** It caused [bugs 2202 and 2204](bug-2200-ledger-lacks-addresses.md).
