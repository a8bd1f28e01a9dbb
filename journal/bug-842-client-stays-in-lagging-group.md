# Bug 842: a client stays in a group that lacks its version

**Found by.** An independent tester of recorded histories.

**How it showed.** After a change of network, an agent joined a group that had lost its stores one version earlier. It reported `protected`, and its lookups timed out.

**Cause.** A client returns to no older version. Both the decision to leave a group and the protection state counted only failed slots, or an empty listing.

**Fix.** The state is now `degraded` with `lookups_failing`. The wait is open: it lasts until the group catches up, or its version expires and all its clients leave. Prefilter matches stay `suspected`.
Leaving a group that lacks the client's version worked in the simulator, and was withdrawn: only a marked device would leave ([bug 847](bug-847-withheld-version-marks-device.md)).
If all clients left a group that is behind the other operator, one operator could move the other's clients with an invented version.

**Test.** That of bug 847. A group that has lost the stores [now refuses new links](group-and-zone-loss.md#bug-842). For a whole cell, `known_issue_842_client_leaves_a_cell_that_lacks_its_version` is expected to fail.

**Cost.** None.

**Closed.** [The design's entry](group-and-zone-loss.md#bug-842) has what became of the open part, and its present tests.
