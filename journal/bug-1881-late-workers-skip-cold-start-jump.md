# Bug 1881: after a cold start, late workers wait for a large update

**Found by.** An independent tester of the fix of bug 1442.

**How it showed.** The workers started 7 s after the stores, which had already saved a queued update. No lookup was answered for 25 s, where a0def54 takes 2 s.

**Cause.** Probably `select_downloads` fetches the patches to the newest live version first, and not the empty one to the jump. No store vouches for the jump's parent, which the worker has.

**Open.** A worker without a live version could first take one with the roots that it has. That is untried.

**Test.** The scenario `late_workers_skip_cold_start_jump` is expected to fail.
