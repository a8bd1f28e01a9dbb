# Bug 1822: some revoked nodes still stopped the renewal of the others

**Found by.** An independent tester of the fixes of bugs 1523, 1525 and 1642 to 1647.

**How it showed.** As in [bug 1644](bug-1644-revoked-host-blocks-renewal.md), if the node had an earlier key that was not revoked, or a request that preceded the revocation.

**Cause.** That fix skipped a node only if its request and all its keys were revoked.

**Fix.** It skips a node whose request is refused because of a revocation, and whose latest key is revoked.

**Test.** The scenario `revoked_request_blocks_renewal`, also with `--pending`.

**Cost.** None.
