# Bug 1841: a thread for the prefilter's reads caused false warnings, a hang and slow checks (also 1842 to 1844)

**Found by.** An independent tester of a fix of [bug 1242](bug-1242-stalled-read-hangs-checks.md).

**How it showed.** One read of 12 s made unlisted URLs `suspected` and filled the queue (1841). At 20 ms for each read, 24 callers had 548 of 560 checks refused (1842). The agent did not exit during a stall (1843). Local checks were 6 to 14 times slower on a loaded machine (1844).

**Cause.** A timed-out read counted as a match of every expression, all callers shared one thread, the shutdown joined it, and each check woke two threads.

**Fix.** That fix is undone, since these are worse than bug 1242.

**Test.** The scenarios `short_stall_warns_of_unlisted_urls`, `slow_disk_refuses_concurrent_checks` and `stalled_read_blocks_shutdown`.

**Cost.** Bug 1242 stays open.
