# Bug 2240: a multipath route looked like a constant change of network

**Found by.** An independent tester of the fix of bug 2023. The case with links was found by a developer, and is older than that fix.

**How it showed.** A host had two uplinks in one default route, and `net.ipv4.fib_multipath_hash_policy=1`. An agent without links cancelled every download,
never backed off and never got its prefilter. An agent with links renewed them 11 times in 20 s, and its lookups timed out.

**Cause.** Each route query binds a random port, by which the kernel picks a path and so a source address. Each other address counted as a change of network.

**Fix.** An address counts as left only if 256 further queries do not return it. A route with one source address gives the same results as before.

**Test.** The scenario `multipath_route_cancels_downloads`, also with `--directory` and `--links`.

**Cost.** 256 route queries, which send nothing, at each real change of address. A host with such a route watches one of its source addresses:
while that one stays in use, a change of another uplink starts no new links.
