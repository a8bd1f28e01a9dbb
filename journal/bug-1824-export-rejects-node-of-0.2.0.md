# Bug 1824: the export of a node that still runs 0.2.0 needs `--version`

**Found by.** An independent tester of the fixes of bugs 1523, 1525 and 1642 to 1647.

**How it showed.** After the installation of the package, and before the node's restart, `export --config` failed with "hears no quorum of stores".

**Cause.** The fix of [bug 1646](bug-1646-paused-node-exports-old-version.md) needs the datagram counts, which 0.2.0 does not report.

**Fix.** None. Such a node cannot show that its reports are current, and a silently outdated backup is worse. The error names `--version`, which works, and the changelog has that upgrade step.

**Cost.** One option for backups during an upgrade from 0.2.0.
