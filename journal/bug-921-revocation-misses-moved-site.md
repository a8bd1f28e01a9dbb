# Bug 921: a revocation missed a generation whose site was elsewhere

**Found by.** A developer, from a tester's lead.

**How it showed.** `init push` exited with 0, although the other generation had not received the statement.

**Cause.** The fix of [bug 401](bug-401-revoked-key-in-other-generation.md) took the sites in the parent directory for all of them.

**Fix.** The push fails if the ledger has a valid store or publisher key of a generation that it did not find. The error names both remedies.

**Test.** `push_fails_while_a_generation_with_valid_keys_has_no_site_beside_it`.

**Cost.** Those keys must be revoked when a retired generation's site is removed. The ledger knows a generation only once this release has signed for it.
