# Bug 1523: `init revoke --host` can also revoke the machine that this host has replaced

**Found by.** An independent tester of the fixes of bugs 1342 and 1460 to 1504.

**How it showed.** Generation 2 moved from `a-1` to a new machine, and generation 1 stayed. Revoking the new machine also revoked the store of generation 1 on `a-1`.

**Cause.** The ledger records a site's delegations under the present host name, so a move looks like the renaming of [bug 1502](bug-1502-renamed-rotated-host.md).

**Fix.** The command reads the sites beside its own. A name that one of them gives to another address is another machine, and is not followed.

**Test.** The scenario `revocation_hits_former_machine`, and `revocation_of_a_former_machine_spares_the_one_that_the_other_generation_has_moved_to`.

**Cost.** `init revoke --host` reads the other sites. Without them, the ledger still cannot tell a move from a renaming, and both machines lose their keys.
