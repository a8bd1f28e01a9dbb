# Bug 604: Faults that no test could produce

**Found by.** Independent testers, whose scripts showed bugs 101, 501, 505 and 513 on a commit that passed every check.

**How it showed.** The simulator had no streams and no disk that returns after a restore. The runbook ran only at a tick of 5 s, and the transport
check added a route that hid bug 505.

**Fix.** The simulator has restores and returning disks (bug 101). CI runs the scenarios of bugs 501 and 513 with their own ticks, and the route is
removed.

**Still open.** The simulator has no streams. Only tests on real sockets cover them.
