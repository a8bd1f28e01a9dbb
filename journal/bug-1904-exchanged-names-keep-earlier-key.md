# Bug 1904: a revocation missed a replaced key if two sites gave the hosts each other's names

**Found by.** An independent tester of the fixes of bugs 1800 to 1840.

**How it showed.** Generation 2 called the revoked machine by the name of another host of generation 1, and had rotated its key. The earlier key stayed valid.

**Cause.** Since the fix of [bug 1825](bug-1825-backup-site-widens-revocation.md) only the delegated key was taken, and the name was dropped because the revoking site uses it.

**Fix.** It also takes every key that the ledger has for that generation, node, name and address. Without the address it caused [bug 2203](bug-2200-ledger-lacks-addresses.md).

**Test.** The scenario `exchanged_names_keep_earlier_key`.

**Cost.** None.
