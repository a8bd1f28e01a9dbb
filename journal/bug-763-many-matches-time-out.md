# Bug 763: A URL with five or more entries timed out while versions were frequent

**Found by** an independent tester of the fix of [bug 211](bug-211-more-matches-than-slots.md).

**Symptom.** With a version every three ticks, such a check was refused after ten ticks, without any fault.

**Cause.** The check kept five lookups, but a client keeps a version for only four slots, and each version restarts it.

**Fix.** A restarted check keeps the four most specific lookups.

**Tests.** `scenarios/check_queue/many_matches_time_out.py`.

**Cost.** Such a result has at most four matches.
