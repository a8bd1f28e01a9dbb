# Bug 612: a paused worker of a pool costs slots at a short timeout

**Found by.** A developer's campaign of new seeds.

**How it showed.** Seed 13002550 lost two slots.

**Cause.** A pool's worker paused with two keys, after it had sent two more statuses. After three silent batches the keys had two batches left of seven, and a repetition needs three.

**Fix.** A key that has only three batches left is repeated as soon as its worker has been silent for one.

**Test.** `paused_pool_worker_costs_no_slot_at_a_short_deadline`, which loses two slots if the earlier repetition is disabled.

**Cost.** A lost status can repeat keys that are about to time out.
