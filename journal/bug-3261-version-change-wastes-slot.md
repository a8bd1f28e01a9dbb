# Bug 3261: A new version turned a waiting check's slot into a dummy

**Found by** an independent test, checker 2.

**Symptom.** With one frontend behind the others, a check took 60 s instead of 33 s although no slot was lost.

**Cause.** The wait for lagging frontends, and the hold of a version, ended without a timer. So the version changed at the start of the next tick, which withdrew the queued lookups just before its slot.

**Fix.** `VersionTracker::iter_deadlines` gives those times to the link thread.

**Tests.** `scenarios/check_queue/version_change_wastes_slot.py`: none of 72 checks is late now.
