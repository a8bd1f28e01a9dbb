# Bug 888: replacing a machine in the second generation revoked its new keys of the first

**Found by.** An independent tester of the operator's tools.

**How it showed.** After "Replace a machine" for both generations, the new machine's nodes of the first were not ready.

**Cause.** `init revoke --host` selects the keys of that host name in every generation, so the second run took the new machine for the lost one.

**Fix.** If the selected keys of its own site are revoked already, the command fails instead of revoking those of another generation, and names that generation.

**Test.** `second_revocation_of_a_host_keeps_the_new_keys_of_the_other_generation`.

**Cost.** None.
