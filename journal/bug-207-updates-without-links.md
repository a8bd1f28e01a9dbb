# Bug 207: A client without links missed updates and reported success

**Found by** two independent testers of the client.

**Symptom.** After one 503 of its preferred mirror, a client stayed with a mirror that had stopped copying. With its clock 61 minutes ahead, it took no update from a current mirror. Both reported each update as complete.

**Cause.** A source that had nothing newer counted as a success, and became the first for good. A pointer that was an hour old by the wall clock led only to a multiple of 256, which also counted as a success.

**Fix.** Without links, each update uses the configured order, and goes on to the next source if one has nothing newer. If all pointers are old, or one source fails and the others are beyond the freshness bound, the update fails with `outdated`.

A pointer's age is corrected by the lowest apparent age that the client has ever seen, from the second version on. That bound is stored, and follows steps of the clock while the client runs. On Linux it is stored with the boot ID and the offset
of the monotonic clock, and so also follows a step while the client is stopped. Trusting any pointer that advances
was rejected, because a mirror could then leave one device at a version of its own by replaying old pointers. It now can only for a device that has never seen a current one.

**Open.** Across a reboot, or without a boot ID, no clock measures the step. A clock that is two hours ahead and a mirror that is two hours behind then give the client identical inputs,
so no rule can accept one and reject the other. Such a client still advances in steps of 256 versions, but reports `outdated`.

**Tests.** `scenarios/prefilter/frozen_mirror_hides_updates.py`, `scenarios/prefilter/clock_ahead_stops_updates.py`, also with `--while-stopped`,
`stored_clock_offset_counts_only_within_its_boot`, and the unit tests of `ClockSkew`, of which `known_issue_207_*` is expected to fail.

**Cost.** An update without a new version reads the pointer of every source. The state directory has one more file, `clock.skew`, which earlier releases remove.

**Closed.** [The design's entry](prefilter-downloads.md#a-clock-step-during-a-reboot-is-a-limit-bug-207) has what became of the open part, and its present tests.
