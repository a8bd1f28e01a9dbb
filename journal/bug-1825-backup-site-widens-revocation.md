# Bug 1825: a backup of another site made a revocation hit another machine

**Found by.** An independent tester of the fixes of bugs 1523, 1525 and 1642 to 1647.

**How it showed.** Two hosts had exchanged their stores since the backup, which lay beside the sites. Revoking one host revoked both stores.

**Cause.** The fix of [bug 1525](bug-1525-twice-renamed-host.md) took every key of a node that any site assigned to the host.

**Fix.** It takes only the key that this site has delegated to the node.

**Test.** The scenario `backup_site_widens_revocation`.

**Cost.** None.
