# Bug 1642: with a root key from a backup, a revocation missed the host's keys of another generation

**Found by.** An independent tester of the operator's tools.

**How it showed.** The backup preceded generation 2. After `init revoke --host` with the site of generation 1, the store of generation 2 stayed ready, and its key was renewed.

**Cause.** Only the ledger in the site of generation 2 had those keys, and the command did not read it.

**Fix.** It adds the keys of each site beside its own to the ledger. If such a site is unreadable, it saves the revocation of the known keys, and fails.

**Test.** The scenario `restored_root_misses_other_generation`, and `revocation_of_a_host_is_saved_but_fails_beside_an_unreadable_site`.

**Cost.** None.
