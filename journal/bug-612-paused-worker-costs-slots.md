# Bug 612: a paused worker of a pool costs slots at a short timeout

**Found by.** A developer's campaign of new seeds.

**How it showed.** Seed 13002550 lost two slots.

**Cause.** A pool's worker paused with two keys. The frontend sent them to another worker, whose answer missed a reply timeout of seven batches.

**Open.** No fix has been tried. Lost lookups are repeated, and no answer is wrong.

**Test.** `known_issue_612_paused_pool_worker_costs_no_slot_at_a_short_deadline` is expected to fail.
