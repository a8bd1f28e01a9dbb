# Bug 1424: a revocation missed a renamed host's keys of another generation

**Found by.** An independent tester of the fixes of bugs 1068 and 1244.

**How it showed.** A host was renamed, and revoked by its new name with the site of generation 1. Its store of generation 2 stayed ready.

**Cause.** The ledger had those keys under the former name.

**Fix.** A revocation also selects the names under which the ledger has the host's current keys, unless another host has that name now.

**Test.** The scenario `renamed_host_keeps_stolen_key`.

**Cost.** None.
