# Bug 1881: after a cold start, late workers wait for a large update

**Found by.** An independent tester of the fix of bug 1442.

**How it showed.** The workers started 7 s after the stores, which had already saved a queued update. No lookup was answered for 25 s, where a0def54 takes 2 s.

**Cause.** No store vouches for the jump's parent, which the worker has. `select_downloads` fetched the newest live version first. A large update also replaces the table, after
which the stores list no older patch bases, so the jump itself needed a whole table.

**Fix.** If a store lists a worker's newest version and a live one after a jump, the worker first requests the patches to the oldest such version. The stores keep those while
the parent is live, and answer only if every step has a diff. The worker tries once, until the download stalls for ten control ticks. No message has changed.

**Failed attempt.** Preferring the jump only among the listed patches changed nothing, because of the replaced table.

**Open.** Late workers still wait for the new table if the stores list their version no longer, as when a second update follows the large one, or send nothing for ten control ticks. With that second update a tester measured 22 s, and 1 s with a0def54. A small update just before the restart has the same effect, in a0def54 too. The scenario `second_update_hides_cold_start_jump` is expected to fail.
This follows from the code, and was not reproduced.

**Test.** The scenario `late_workers_skip_cold_start_jump`.

**Cost.** A worker that is behind a jump and a later version needs one more request. If the stores lack the patches, its other downloads pause once for ten control ticks.

**Since 0.3.0.** [A declared restore](versions-declared-restores.md) replaces this mechanism. That entry has the present tests, and what remains open.
