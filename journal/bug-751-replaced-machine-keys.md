# Bug 751: the keys of a replaced machine stayed valid

**Found by.** An independent tester of the operator's tools.

**How it showed.** After "Replace a machine", a store with the lost key became ready at the new address.

**Cause.** The procedure revoked nothing.

**Fix.** It now starts with `init revoke --host`.

**Test.** The scenario `replaced_machine_key_stays_valid`.

**Cost.** Each replaced host takes some of the statement's 128 entries until the next root is retired.
