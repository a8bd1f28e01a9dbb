# Bug 1242: a stalled read of the stored prefilter leaves checks without a result

**Found by.** An independent tester of the embedded client.

**How it showed.** While reads of the snapshot blocked, checks got neither an answer nor a timeout: in a running agent, and at the start of one without links.

**Cause.** A check reads its blocks on the caller's thread, before it has a deadline in the queue. A client without links had no thread that keeps the deadlines.

**Fix.** A client without links has that thread too.

**Open.** The read on the caller's thread. The snapshot in memory would take 48 MB. A separate thread for the reads, with a timeout after which the blocks counted as damaged, caused
[bugs 1841 to 1844](bug-1841-read-thread-warns-of-unlisted-urls.md), and is undone. Untried: read with `RWF_NOWAIT` first, and plan a check again when its read returns.

**Test.** The scenario `stalled_read_at_start_hangs_checks`. `stalled_read_hangs_checks` is expected to fail.

**Cost.** One more thread without links.
