# Bug 1421: a root key from a backup signed a stolen request

**Found by.** An independent tester of the fixes of bugs 1068 and 1244.

**How it showed.** The offline machine was restored after a revocation in generation 1, and then signed the request of [bug 1068](bug-1068-stolen-pending-key.md) in generation 2.

**Cause.** Only the statement reached the other site, and not the ledger's record of the revoked hosts.

**Fix.** `init push` merges the revocations in the ledgers of a party's sites.

**Test.** The scenario `restored_root_signs_stolen_request`.

**Cost.** None.
