# Bug 1064: a stalled push blocked every later one

**Found by.** An independent tester of the operator's tools.

**How it showed.** The connection of an `init push --seed` stalled, and the host's end stayed open. The push of a revocation to that host did not end.

**Cause.** The lock of [bug 611](bug-611-concurrent-pushes.md) was held during the transfer of the seed file.

**Fix.** The receiver releases it before the transfer, which has the lock of the node's data directory.

**Test.** The scenario `stalled_push_blocks_revocation`.

**Cost.** None.
