# Bug 3312: a lane size that only the stores have reloaded ends their wait too early

**Found by.** An independent test of the fix of bug 3309, transfers 3.

**How it showed.** A resize was saved after 2 s and reached the workers after 28 s, when its parent had expired.

**Cause.** A worker requested its own `worker_lane_bytes` in each tick, and the stores estimated the transfer from theirs.

**Fix.** Each store states its lane size with the assignment, and the worker requests that much. Workers of 0.3.0 ignore it, so the changelog raises the setting after the upgrade.

**Test.** `workers::worker_uses_the_lanes_that_only_the_stores_have_reloaded`.
