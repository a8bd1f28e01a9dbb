# Bug 1503: a key that a wrong clock took for expired was never revoked

**Found by.** An independent tester of the fixes of bugs 1400 to 1443.

**How it showed.** `init revoke` ran with a clock that was ahead, and again with the right one. The statement lacked the key.

**Cause.** The fix of [bug 1420](bug-1420-expired-stolen-key-is-renewed.md) revoked it only in the ledger, and later revocations skipped such keys.

**Fix.** A revocation selects from all keys of the ledger.

**Test.** The scenario `repeated_revocation_skips_valid_key`.

**Cost.** An unexpired key of a retired root can use an entry of the statement again.
