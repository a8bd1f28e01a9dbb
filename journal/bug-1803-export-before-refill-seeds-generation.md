# Bug 1803: an export from while the next generation's publisher had an empty disk can seed it later

**Found by.** An independent tester of the fixes of the list.

**How it showed.** That publisher refilled from its stores, and both generations confirmed an `allow`. The new generation was then erased and seeded from that export, and lacked the change.

**Cause.** The fix of [bug 1645](bug-1645-reused-export-seeds-generation.md) clears the export's digest only in `init seed`.

**Fix.** A publisher that finds an export's marker while the next generation has data on its host writes a tombstone for it: before it confirms a forwarded change, and at every poll. The tombstone is in its data directory, because the packaged unit makes the sites read-only. `init seed` refuses a marker with a tombstone. It also writes one into the site, so the copy of the marker on a standby's host cannot seed twice. A nonce in the marker distinguishes two exports of the same list.

**Open.** Tombstones are local. Such an export is still accepted if the host of `publisher-0` has lost its tombstone or never had one, as when only a standby's host saw the refill. Closing that needs a change of the replicated state. The scenario `lost_tombstone_lets_export_seed` is expected to fail.

**Test.** The scenario `export_before_refill_seeds_generation`, and `seed_needs_an_export_that_has_found_its_site` for the standby's marker.

**Cost.** The marker has 16 more bytes; one without them is still read. Each invalidated export leaves an empty file.
