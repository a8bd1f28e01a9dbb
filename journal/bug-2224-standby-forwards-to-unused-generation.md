# Bug 2224: a failover moved the forwarding to an unused generation

**Found by.** An independent tester of the fixes of bugs 2043 and 2120.

**How it showed.** Generation 2 was configured but never used, and generation 3 ran. After a failover every change failed, and the standby replaced the recorded generation 3 by 2.

**Cause.** Only the first publisher's host can show that a generation is new. On the standby's host the unused site counted as one with a list, and preceded the recorded one.

**Fix.** A lower generation precedes the recorded one only if the host has its export marker or its data.

**Test.** The scenario `standby_forwards_to_unused_generation`.

**Cost.** None.
