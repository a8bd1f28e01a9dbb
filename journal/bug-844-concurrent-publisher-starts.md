# Bug 844: the earlier of two waiting publishers fenced the later one

**Found by.** An independent tester of the fix of [bug 518](bug-518-earlier-publisher-fences-standby.md).

**How it showed.** Two publishers started 5 s apart during an outage of one operator. When it ended, the later one exited.

**Cause.** Both drew an epoch in the same second, before any store could report the other, and the higher index won.

**Fix.** Within 10 s of its first epoch, a publisher exceeds the epoch of one that a store reports as running longer, instead of exiting.

**Test.** `later_of_two_publishers_that_started_during_an_outage_leads`.

**Cost.** A false report in those 10 s can decide which publisher stays. Agreement does not depend on that.
