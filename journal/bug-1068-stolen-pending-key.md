# Bug 1068: a revocation missed the host's requested key in another generation

**Found by.** An independent tester of the operator's tools.

**How it showed.** A host was copied during a rotation in generation 2, and revoked with the site of generation 1. "Replace the stolen key" then delegated to the copied key, which published.

**Cause.** `init revoke` reads only its own site's requests, and `--rotate` kept a pending key that was not revoked.

**Fix.** A pending key records the serial of the party's statement. After a later revocation, `--rotate` replaces the key unless it has been signed.
A first form, which looked at the installed key, left bug 1101 and caused bug 1102.

**Open.** The request itself is not revoked, so an operator who signs it without that rotation still delegates to the stolen key. The offline machine need not have the other site, and a request does not show its age.

**Test.** The scenario `stolen_pending_key_of_other_generation`. `stolen_pending_key_is_signed` is expected to fail.

**Cost.** One more field in `pending-secret.toml`, which earlier releases ignore.
