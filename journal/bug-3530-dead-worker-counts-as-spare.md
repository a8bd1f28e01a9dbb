# Bug 3530: a dead worker of a pool still counted as its spare

**Found by.** A review of the code.

**How it showed.** With one of four workers dead, a second that stalled for 1 s in every 1.5 s cost 1% of the slots in the simulator.

**Cause.** A stalled worker was unusable at once if the configured pool could spare it. The two remaining links carry only 80% of the leases.

**Fix.** A stall shorter than 20 batches only takes a worker's weight. The limit of the weights by the links then leaves it the keys that the others cannot carry, for the leases
that are really taken. This replaces `choose_stall_limit`. A longer stall counts as late, like missed probes.

The review also noted that lateness has no limit. That stays: a late worker delivers nothing in time, so its keys are better dropped by priority at a full link than always for the same clients.
But a worker that was slow for 4 s became late after it had recovered, so probes that it misses while it is behind now count a third ([slow-workers](slow-workers.md)).

**Test.** `pool::slowdowns::short_stalls_beside_a_dead_worker_cost_no_slot`: 245 failed slots before, and none now.
