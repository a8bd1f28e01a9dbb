# Bug 1241: behind a NAT with an address pool, one lost tick ended all lookups

**Found by.** An independent tester of the embedded client.

**How it showed.** The NAT gave each tick another address. After one tick without operator A, every request drew only a handshake reply until the agent restarted.

**Cause.** New links needed both operators to replace a confirmed session in the same tick. After the loss, one operator's session was never confirmed again.

**Fix.** Three handshakes without a status also count as a new address. Those of a join do not count, so an overloaded service causes no endless join.

**Test.** The scenario `nat_pool_client_never_recovers`.

**Cost.** None.
