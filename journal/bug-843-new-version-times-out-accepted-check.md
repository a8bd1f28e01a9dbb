# Bug 843: a new version made an accepted check time out

**Found by.** An independent tester of recorded histories.

**How it showed.** In `fleet`, a check of four lookups timed out without any fault, when two later callers took turns with it and one version was published.

**Cause.** Later callers could use all spare slots of a check, and a new version repeats the lookups of a partly answered one.

**Fix.** The slots that a new version could repeat are not given to later callers, and a restart computes the spare slots again ([bug 981](bug-981-new-version-suspends-round-robin.md)).

Admission reserves those slots too, except against the shares of the first two callers.

**What that left,** until [checks got an extension](client-queue.md#timeouts-after-new-versions-bug-843). If both of those shares were nearly full, a check could still time out. No rule keeps the shares, the timeout and every accepted check:
a timeout has nine slots, one caller's five lookups can need eight, and a second caller's share is two.
Versions that follow every four slots restart a check of five lookups until its timeout, and admission cannot foresee them.

**Failed attempt.** Reserving the repeated slots against the second caller too made every accepted check of two callers finish at one new version. But one page could then keep a URL of five matches queued,
and every lookup of another caller got `queue_full`, with or without a new version. That is worse, so it was withdrawn.

**Test.** `later_callers_leave_the_slots_that_a_new_version_repeats` and `checks_of_a_full_queue_finish_despite_a_new_version`.
`largest_check_of_one_caller_leaves_the_share_of_a_second` fails with that attempt.

**Cost.** A later caller waits behind a check of several lookups more often, and a third caller gets `queue_full` sooner.
