# Bug 1646: the export of a paused node omitted confirmed versions

**Found by.** An independent tester of the operator's tools.

**How it showed.** A node was paused, the others confirmed a version, and the node resumed after the start of its export. The command exited with 0 and wrote the earlier version.

**Cause.** The evidence of [bug 103](bug-103-outdated-export.md) was one status of the node, which could be older than the command. So could the peers' reports in a current status, after a pause or a recent partition.

**Fix.** A peer's report counts once five successive statuses have shown further datagrams from it. That leaves the node at least 300 ms to empty its queue. Reports echo nothing, so a network that delays a whole link by more than that, from just before a version was confirmed, would still go unnoticed.

**Test.** The scenario `paused_node_exports_old_version`, also with `--store`.

**Cost.** An export takes about half a second longer.
