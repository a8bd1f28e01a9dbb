# Bug 1442: after a cold start, lookups wait for a large update that was queued

**Found by.** An independent tester of the fix of bug 889.

**How it showed.** All nodes restarted, and 5,000 records were published at once. With a worker lane of 600 bytes the first answer took 28 s, where it had taken 7 s.

**Cause.** Since the fix of [bug 889](bug-889-late-workers-reuse-number.md), the first version jumps. It carries the waiting publication, and no store vouches for the parent of a jump.

**Fix.** A starting publisher issues its jump without changes, and queued publications follow it. Later jumps, for a number that a frontend or worker reports, may still carry one: their parent stays valid, and false reports must not starve publications.

**Test.** The scenario `cold_start_waits_for_large_update`, which now has its first answer after 2 s. Eight tests of `versions` expected the publication to be the jump. They now expect the same parent before an unchanged jump (`get_number_before_jump`), and the fuzz recording has one more version.

**Cost.** A publication that is queued during a cold start is confirmed one version later.
