# Bug 1820: another site's damaged ledger kept a revocation from that generation

**Found by.** An independent tester of the fixes of bugs 1523, 1525 and 1642 to 1647.

**How it showed.** `init push` failed, and the other generation's store stayed ready with the revoked key.

**Cause.** The fix of [bug 1644](bug-1644-revoked-host-blocks-renewal.md) read the ledger for every delegation.

**Fix.** It is read only for a delegation that no valid root has signed.

**Test.** The scenario `damaged_ledger_stops_forwarding`.

**Cost.** None.
