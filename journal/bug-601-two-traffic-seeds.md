# Bug 601: Simulator seeds 401548 and 7300480 violated constant traffic

**Found by.** Seed campaigns of a developer and of an independent tester. Both suspected the checker. A second reader traced each send: the checker
was wrong in one seed, and the client in the other.

**How it showed.** In 401548 a client without a session sent its two copies 17.5 ms apart, where the checker expected the stagger of 87.5 ms. In
7300480 a request went only to the first member of each group.

**Cause.** 401548: after a pause the checker allowed a retry at most one tick later, without the send window that every other gap has. The gap was
1.002 s, so it took the client for admitted. 7300480: a handshake reply of the first member showed a new address or an expired session, and the client
started new links before the second copy was due. A change of address at a NAT does the same.

**Fix.** The gap after a pause has the send window of 20 ms. The client finishes its request before it starts new links for that reason.

**Test.** Both seeds, and `new_address_at_a_nat_cuts_no_request_short`, which fails without the fix.

**Cost.** After a change of address at a NAT, new links start up to one stagger later.
