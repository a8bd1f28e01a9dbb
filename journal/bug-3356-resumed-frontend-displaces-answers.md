# Bug 3356: a frontend that resumes from a long pause makes its partner refuse slots

**Found by.** An independent test, core limits 8.

**How it showed.** At a 4 s tick, 134 to 168 of 950 slots were refused in the tick after the pause.

**Cause.** The member forwarded the old requests in its socket like new ones, and their answers displaced current ones on the partner's links.

**Fix.** After a pause beyond the deadline, the frontend ignores slots for two batch ticks. Their headers still renew the leases.
Giving them spare priority for one reply delay was not enough (832 instead of 1,241 failed slots on loaded workers in the simulator). A worker keeps the first copy of a key, so current slots probably got that priority too.

**Test.** `pool::faults::member_that_resumes_from_a_long_pause_costs_no_slot`. The original script refuses 0 of 4,363 slots.

**Cost.** If the partner is down too, a pause beyond the deadline also costs the slots of its last fraction of a second and of those two ticks.
