# Bug 1823: a restored offline machine without the other site missed that generation's keys

**Found by.** An independent tester of the fixes of bugs 1523, 1525 and 1642 to 1647.

**How it showed.** As in [bug 1642](bug-1642-restored-root-misses-other-generation.md), but only the revoking site was copied to the offline machine. Every command succeeded.

**Cause.** That machine has no record of those keys, and `init push`, which has both sites, did not compare them.

**Fix.** Before a site adopts the revocation of a host, its delegated keys on that host must be revoked. Otherwise the push fails and names the generation.

**Test.** The scenario `restored_offline_machine_misses_generation`.

**Cost.** None.
