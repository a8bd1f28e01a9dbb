# Bug 407: a change of network was missed or invented

**Found by.** Independent testers of the embedded client and of recorded packets.

**How it showed.** A second set of links kept its port, a client without links kept its connections to the mirror, and a brief lack of descriptors
started new links.

**Cause.** The notification reached only the active connection's link thread. A socket that could not be opened counted as a missing route.

**Fix.** The notification reaches every connection, and without links the loader handles it, without starting an update. The monitor keeps the
previous address if it cannot open a socket.

**Test.** The scenarios `network_change_misses_other_links`, `network_change_ignored_without_links` and `descriptor_limit_restarts_links`.

**Cost.** None measured.
