# Bug 1242: a stalled read of the stored prefilter leaves checks without a result

**Found by.** An independent tester of the embedded client.

**How it showed.** While reads of the snapshot blocked, checks got neither an answer nor a timeout: in a running agent, and at the start of one without links.

**Cause.** A check reads its blocks on the caller's thread, before it has a deadline in the queue. A client without links had no thread that keeps the deadlines.

**Fix.** A client without links has that thread too.

**Open.** The read on the caller's thread. No fix was attempted: it needs either the snapshot in memory or another thread for each read.

**Test.** The scenario `stalled_read_at_start_hangs_checks`. `stalled_read_hangs_checks` is expected to fail.

**Cost.** One more thread without links.
