# Bug 505: A frontend with endpoints replied from another address of its host

**Found by.** An independent tester of the product's contracts with the network.

**Symptom.** On a host with two addresses, clients discarded every UDP reply while the frontend was ready. With `net.ipv6.bindv6only=1` it received no
IPv4 at all.

**Cause.** With `endpoints` a frontend binds `[::]`, so the kernel chose the source address by the route, and the sockets kept the system's default
for `IPV6_V6ONLY`. The transport check hid the first with routes that named a source.

**Fix.** The driver reads each datagram's destination (`IP_PKTINFO`, `IPV6_PKTINFO`), and names it in the `flowinfo` of the peer's address, which the
session keeps. Replies leave from that address. A table of peers in the driver was rejected: a flood would evict entries, and a spoofed datagram could
change one. The UDP and TCP sockets clear `IPV6_V6ONLY`.

**Test.** `scenarios/network/frontend_replies_from_other_address.py` in its three variants, and
`socket_that_is_bound_to_all_addresses_replies_from_the_address_of_each_request`. The transport check no longer adds those routes.

**Cost.** One `sendmmsg` call covers only consecutive replies from the same local address. Not measured.
