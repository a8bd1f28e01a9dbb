# Bug 1502: a renamed host that had rotated its keys kept those of another generation

**Found by.** An independent tester of the fixes of bugs 1400 to 1443.

**How it showed.** As in [bug 1424](bug-1424-renamed-host-keeps-stolen-key.md), with a rotation between the renaming and the revocation.

**Cause.** Only the current keys led to former names.

**Fix.** Every key that the ledger has under the host's name does.

**Test.** The scenario `renamed_rotated_host_keeps_stolen_key`.

**Cost.** [Bug 1523](bug-1523-revocation-hits-former-machine.md).
