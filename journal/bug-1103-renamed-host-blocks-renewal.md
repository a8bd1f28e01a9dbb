# Bug 1103: `init sign` refused the keys of a renamed host

**Found by.** An independent tester of the fixes of bugs 1045 to 1085.

**How it showed.** Keys were rotated to a shorter validity, and the host then got another name. Its installed keys counted as replaced.

**Cause.** The fix of [bug 1069](bug-1069-restored-site-reverses-key-order.md) ordered a known key again, because its entry had a new host.

**Fix.** Only a key that the ledger lacks is ordered by its expiry.

**Test.** The scenario `renamed_host_blocks_renewal`.

**Cost.** None.
