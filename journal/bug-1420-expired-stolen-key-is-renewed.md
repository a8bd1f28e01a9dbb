# Bug 1420: a revoked host's expired key of another generation was renewed

**Found by.** An independent tester of the fixes of bugs 1068 and 1244.

**How it showed.** The delegation of generation 2 had expired when its host was revoked with the site of generation 1. A renewal then signed the copied key, which published.

**Cause.** A revocation selected only unexpired keys, and `init sign` exempted every key that the ledger knew.

**Fix.** The ledger also revokes the expired keys. They need no entry in the statement.

**Test.** The scenario `expired_stolen_key_is_renewed`.

**Cost.** None.
