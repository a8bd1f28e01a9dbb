# Reading the prefilter without blocking a check

**Problem.** A check read its blocks on the caller's thread, before it had a deadline. While the disk stalled it got no result, and the agent's Safe Browsing API stopped (bug 1242).

| Option | Result |
|---|---|
| The snapshot in memory | 48 MB, where the client has 15 |
| One thread for all reads, with a timeout that counts as damage | False warnings, callers that delay each other, a blocked shutdown, and slow checks (bugs 1841 to 1844) |
| **Read the page cache on the caller's thread; otherwise a thread for each caller** | Chosen |

The first read uses `RWF_NOWAIT`, so a cached block costs one system call as before. Any other check waits in its caller's list, where it can be cancelled and times out.
The caller's thread reads the blocks and starts the check again with the result, which holds for as long as the prefilter does. Nothing joins these threads, and at most 64 exist.
A caller waits up to 50 ms for its read. That paces a batch to a cold disk, and keeps the answer in place on return where `RWF_NOWAIT` does not exist: outside Linux, and on some file systems.

**Cost.** There each check is passed to a thread. When each started its own, `measure_checks` with 5,000 unlisted URLs took 59 to 81 ms on ext4 and 559 to 630 ms on tmpfs, which lacks that flag
(three alternating runs of a development build, on three CPUs of a busy AMD EPYC).
Now up to four idle threads wait for the next caller, until the client stops. A stalled thread is never idle, so it delays no other caller.
A stall during an update of the prefilter still delays that update and a clean shutdown.

**Tests.** `uncached_reads_reuse_their_thread_which_ends_with_the_client` and `stalled_read_blocks_no_caller_and_its_checks_can_be_cancelled_time_out_or_finish`. The scenario `stalled_read_hangs_checks` is no longer expected to fail, and requires a refusal.
It, `short_stall_warns_of_unlisted_urls`, `slow_disk_refuses_concurrent_checks` and `stalled_read_blocks_shutdown` now also fail each `preadv2`, since the page cache would hide their faults.
