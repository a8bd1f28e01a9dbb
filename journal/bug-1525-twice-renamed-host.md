# Bug 1525: a host that was renamed twice keeps its keys of another generation

**Found by.** An independent tester of the fixes of bugs 1342 and 1460 to 1504.

**How it showed.** A host was renamed, rotated its keys in generation 1, and was renamed again. After its revocation its store of generation 2 stayed ready.

**Cause.** `list_former_host_names` follows one step.

**Open.** Following all steps would widen [bug 1523](bug-1523-revocation-hits-former-machine.md), so both need one fix. That is untried.

**Test.** The scenario `twice_renamed_host_keeps_stolen_key` is expected to fail.
