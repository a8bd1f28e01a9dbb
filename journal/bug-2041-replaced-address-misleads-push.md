# Bug 2041: a replaced address misled the check for missed keys (also 2042)

**Found by.** An independent tester of the operator's tools.

**How it showed.** A site gave a revoked host its successor's address before the push. The push then overlooked a key that the revocation had missed (2041), or failed for good and asked to revoke the successor (2042).

**Cause.** The fix of [bug 1900](bug-1900-push-misses-host-with-other-name.md) identified the revoked machine by the address that its site had at the push.

**Fix.** The ledger records the address with the revocation. The push, the signature and the check of key requests all use that entry.

**Test.** The scenarios `replaced_address_hides_missed_revocation` and `successor_address_blocks_push`.

**Cost.** One more entry in the ledger for each revoked host. It caused [bug 2200](bug-2200-ledger-lacks-addresses.md).
