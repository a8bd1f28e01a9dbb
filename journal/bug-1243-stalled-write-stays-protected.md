# Bug 1243: a client stayed `protected` while a write stalled

**Found by.** An independent tester of the embedded client.

**How it showed.** A write of `filter.log` blocked, and another version arrived. Every suspected check timed out, and the state stayed `protected`.

**Cause.** A prefilter whose update was running did not count as behind, however long the update took.

**Fix.** It counts as behind after 10 s, so the state is `degraded`. The checks still time out, as in bug 845.

**Test.** The scenario `stalled_write_stays_protected`.

**Cost.** None.
