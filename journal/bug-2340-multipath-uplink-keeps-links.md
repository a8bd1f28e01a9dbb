# Bug 2340: a multipath host keeps its links when its other uplink changes (open)

**Found by.** An independent tester of the fixes of bugs 2221 and 2240.

**How it showed.** With a default route that is hashed by ports, one uplink got a new address. The links kept their port, and continued from that address too.

**Cause.** Since the fix of bug 2240 the client follows one of the route's addresses. Before, it renewed its links all the time on such a host.

**Open.** The earlier bug was worse, so its fix stays. Following every address of the route is untried. One socket of such a host already uses both uplinks at once.

**Test.** The scenario `multipath_uplink_keeps_links` is expected to fail.
