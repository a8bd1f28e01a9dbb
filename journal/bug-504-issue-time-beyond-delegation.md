# Bug 504: a version that was signed with a wrong clock left new clients without a prefilter

**Found by.** An independent tester of the stores.

**How it showed.** The publisher's clock was beyond its delegation for one version with a prefilter snapshot. New clients rejected that snapshot after
the clock was correct again.

**Cause.** Clients verify a static file at its issue time, and the publisher signed any time.

**Fix.** The issue time is at most the end of the delegation.

**Test.** The scenario `clock_step_invalidates_prefilter`.

**Cost.** None.
