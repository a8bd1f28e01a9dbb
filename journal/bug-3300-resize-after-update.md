# Bug 3300: a resize behind a large update stops all lookups

**Found by.** An independent test, serving 1.

**How it showed.** The stores voted for the resize at once. The workers' last version expired 400 s before they had the new table.

**Cause.** The vote asked whether the holders of the parent held the new version. That was true while nobody held the parent, and the answer was latched.

**Fix.** The vote waits until the workers hold the new table, whatever else they hold, and decides in every tick. See [table transfers](table-transfers.md).

**Test.** `transfers::resize_behind_updates_that_the_workers_still_fetch_costs_no_slot`, and the transfer seeds.
