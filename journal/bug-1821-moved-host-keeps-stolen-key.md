# Bug 1821: an outdated copy of another site spared a renamed host's keys

**Found by.** An independent tester of the fixes of bugs 1523, 1525 and 1642 to 1647.

**How it showed.** A host took a new name and address and kept its keys. The offline machine had the other site from its last signature. After the revocation, that generation's store stayed ready.

**Cause.** The fix of [bug 1523](bug-1523-revocation-hits-former-machine.md) took the former name for another machine.

**Fix.** A name under which the ledger has the host's delegated key is always followed. If the host has rotated too, the check of [bug 1823](bug-1823-restored-offline-machine-misses-generation.md) fails the push.

**Test.** The scenario `moved_host_keeps_stolen_key`.

**Cost.** Revoking a new machine before its first signature also revokes the one that it replaces, since the site still has that one's keys.
