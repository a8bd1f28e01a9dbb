# Bug 1523: `init revoke --host` can also revoke the machine that this host has replaced

**Found by.** An independent tester of the fixes of bugs 1342 and 1460 to 1504.

**How it showed.** Generation 2 moved from `a-1` to a new machine, and generation 1 stayed. Revoking the new machine also revoked the store of generation 1 on `a-1`.

**Cause.** The ledger records a site's delegations under the present host name, so a move looks like the renaming of [bug 1502](bug-1502-renamed-rotated-host.md).

**Open.** The command could spare names that another site still has, or ask for the former names. That is untried. The earlier fix stays, since a stolen key that stays valid is worse.

**Test.** The scenario `revocation_hits_former_machine` is expected to fail.
