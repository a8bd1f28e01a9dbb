# Bug 2241: one operator could mark a device with a host name, and recognize it on its next network

**Found by.** An independent tester of the attempted fix of bug 2020. No release had this bug.

**How it showed.** One operator offered a directory whose first endpoint was a host name for one device, with 30 addresses that dropped its connections.
After a move to another network, the agent sent that name in four TLS handshakes from its new address.

**Cause.** The transport took host names from a directory that the other operator had not confirmed. A connecting thread outlives its links by 4 s for each address of the name.

**Fix.** The attempted fix of bug 2020 is reverted, so endpoints come only from the client's file or a confirmed directory.
Cancelling the thread would not suffice: the system's resolver repeats a delayed query by itself, also from the next network.

**Test.** The scenario `offered_endpoint_outlasts_links`.

**Cost.** Bug 2020 stays open.
