# Bug 1803: an export from while the next generation's publisher had an empty disk can seed it later

**Found by.** An independent tester of the fixes of the list.

**How it showed.** That publisher refilled from its stores, and both generations confirmed an `allow`. The new generation was then erased and seeded from that export, and lacked the change.

**Cause.** The fix of [bug 1645](bug-1645-reused-export-seeds-generation.md) clears the export's digest only in `init seed`.

**Open.** A forwarded change should void it. That is untried.

**Test.** The scenario `export_before_refill_seeds_generation` is expected to fail.
