# Bug 843: a new version made an accepted check time out

**Found by.** An independent tester of recorded histories.

**How it showed.** In `fleet`, a check of four lookups timed out without any fault, when two later callers took turns with it and one version was published.

**Cause.** Later callers could use all spare slots of a check, and a new version repeats the lookups of a partly answered one.

**Fix.** The slots that a new version could repeat are not given to later callers, and a restart computes the spare slots again ([bug 981](bug-981-new-version-suspends-round-robin.md)).

**Open.** A check that is accepted with fewer spare slots than a version repeats can still time out. Its refusal is `suspected`. Reserving those slots at admission would break a caller's share:
a timeout has nine slots, one check of five lookups can need eight, and a second caller's share is two.

**Test.** `later_callers_leave_the_slots_that_a_new_version_repeats`. `known_issue_843_checks_of_a_full_queue_finish_despite_a_new_version` is expected to fail.

**Cost.** A later caller waits behind a check of several lookups more often.
