# Bug 1525: a host that was renamed twice keeps its keys of another generation

**Found by.** An independent tester of the fixes of bugs 1342 and 1460 to 1504.

**How it showed.** A host was renamed, rotated its keys in generation 1, and was renamed again. After its revocation its store of generation 2 stayed ready.

**Cause.** `list_former_host_names` follows one step.

**Fix.** It follows all steps, up to a name that another machine has now ([bug 1523](bug-1523-revocation-hits-former-machine.md)).
The same mistake missed a host whose former name another host has taken, and one that two sites name differently.
So the command also selects the keys that a site beside its own has delegated to that name or address.

**Test.** The scenario `twice_renamed_host_keeps_stolen_key`, and three tests of `revocation.rs` that call `revoke_edited_host`.

**Cost.** If a new machine takes over the address in one site before the other site revokes the former machine, it loses its keys too.
