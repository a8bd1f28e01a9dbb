# Bug 1242: a stalled read of the stored prefilter leaves checks without a result

**Found by.** An independent tester of the embedded client.

**How it showed.** While reads of the snapshot blocked, checks got neither an answer nor a timeout: in a running agent, and at the start of one without links.

**Cause.** A check reads its blocks on the caller's thread, before it has a deadline in the queue. A client without links had no thread that keeps the deadlines.

**Fix.** A client without links has that thread too. A further thread reads the blocks of a check, and the caller waits for it for a third of the check's timeout, between 1 and 10 s.
The blocks then count as damaged: the check is `suspected`, and looks up every expression. Later checks do so without waiting until that read returns.

Two designs were rejected. The snapshot in memory would take 48 MB. A check that waits in the queue for the disk would end as a timeout that is not `suspected`, even for a listed URL.

**Test.** The scenarios `stalled_read_at_start_hangs_checks` and `stalled_read_hangs_checks`, which failed before, and `stalled_read_makes_checks_use_slots_until_it_ends`.

**Cost.** One more thread, and two without links. Each check takes two context switches, and the reads of all callers are serial. At the start of a stall, the Safe Browsing API pauses for up to 10 s.
During a stall every URL is `suspected`, and in `fleet` most checks are refused.
