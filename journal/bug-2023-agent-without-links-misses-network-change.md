# Bug 2023: an agent without links noticed no change of network

**Found by.** An independent tester of the agent.

**How it showed.** A mirror withheld one of three deltas. From its next address the agent asked only for that one, by which the mirror could recognize the device.

**Cause.** Only the link thread watched the device's address, and the agent reports no change by itself.

**Fix.** Without links, the loader reads the source address of the default route and the time in suspend, before each source and while it waits for a response.
It handles a change like one that the program has reported. An idle client does not wake for this.

**Test.** The scenario `agent_without_links_misses_network_change`.

**Cost.** One route query, which sends nothing, for each read of a response. A suspend now restarts the ten minutes after which a snapshot replaces a delta, as a reported wake does.
