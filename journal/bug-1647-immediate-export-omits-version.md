# Bug 1647: an export right after a publication omitted it if the disk was full

**Found by.** An independent tester of the operator's tools.

**How it showed.** `publish && export` exited with 0 and wrote the previous version.

**Cause.** The node's status is up to 100 ms old, and the command kept its first answer.

**Fix.** That of [bug 1646](bug-1646-paused-node-exports-old-version.md).

**Test.** The scenario `immediate_export_omits_version`.

**Cost.** None.
