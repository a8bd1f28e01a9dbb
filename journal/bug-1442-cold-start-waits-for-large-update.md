# Bug 1442: after a cold start, lookups wait for a large update that was queued

**Found by.** An independent tester of the fix of bug 889.

**How it showed.** All nodes restarted, and 5,000 records were published at once. With a worker lane of 600 bytes the first answer took 28 s, where it had taken 7 s.

**Cause.** Since the fix of [bug 889](bug-889-late-workers-reuse-number.md), the first version jumps. It carries the waiting publication, and no store vouches for the parent of a jump.

**Open.** The publisher could issue the jump as an unchanged version first: `may_write` would require that `restore_number` is `None`. With that line, eight tests of `versions` and the fuzz recording fail, probably because they expect the publication to be the jump. They have not been examined, so it is not merged. The earlier fix stays, because it ends wrong answers.

**Test.** The scenario `cold_start_waits_for_large_update` is expected to fail.
