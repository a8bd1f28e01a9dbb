# Bug 1900: a push missed a revoked machine that the other site names differently (also 1905)

**Found by.** An independent tester of the fixes of bugs 1800 to 1840.

**How it showed.** The offline machine lacked the other site (1900), or had an outdated copy of it while the host had moved and rotated (1905). Every command succeeded, and a stolen key stayed valid.

**Cause.** The check of [bug 1823](bug-1823-restored-offline-machine-misses-generation.md) compared only names.

**Fix.** It also takes the name that the revoking site has for the node's address.

**Test.** The scenarios `push_misses_host_with_other_name` and `moved_rotated_host_keeps_stolen_key`.

**Cost.** None.
