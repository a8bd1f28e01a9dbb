# Bug 1803: an export from while the next generation's publisher had an empty disk can seed it later

**Found by.** An independent tester of the fixes of the list.

**How it showed.** That publisher refilled from its stores, and both generations confirmed an `allow`. The new generation was then erased and seeded from that export, and lacked the change.

**Cause.** The fix of [bug 1645](bug-1645-reused-export-seeds-generation.md) clears the export's digest only in `init seed`.

**First fix.** A publisher that finds an export's marker while the next generation has data on its host writes a tombstone for it: before it confirms a forwarded change, and at every poll. The tombstone is in its data directory, because the packaged unit makes the sites read-only. `init seed` refuses a marker with a tombstone. It also writes one into the site, so the copy of the marker on a standby's host cannot seed twice. A nonce in the marker distinguishes two exports of the same list.

Tombstones are local, so the export was still accepted if the host of `publisher-0` had lost its tombstone, or if only a standby's host had seen the refill.

**Fix.** `init seed` needs positive evidence, unless the site's `new-generation` marker shows that the generation has never had a list. A publisher keeps a random export token in memory, and draws another before it confirms a forwarded change. The export stores the token in its marker. `init seed` has the stores confirm the newest version of the old publisher on its host, and then requires the same token from it. A restart loses the token, and a standby fences its process.

Comparing the export with the newest version was rejected, because feeds change that at every poll. A counter in the replicated state would need the same running publisher to read it, and a new format.

**Open.** `export --version` has no token if the stores cannot confirm the publisher's version, so that a broken generation stays exportable. Only tombstones invalidate such an export. That option never shows that a version is the newest. The scenario `unconfirmed_export_seeds_generation` is expected to fail.

**Test.** The scenarios `export_before_refill_seeds_generation` and `lost_tombstone_lets_export_seed`, `second_seed_refuses_an_export_whose_tombstone_is_on_another_host`, and `seed_needs_an_export_that_has_found_its_site` for the standby's marker.

**Cost.** The marker has 24 more bytes; one without them is still read. Each invalidated export leaves an empty file. The publisher's `start_forwarding` command returns a number instead of `null`. A second attempt, or a first one on a replaced host or a site of 0.2.0, needs an export on the host of `publisher-0`, by a publisher that does not restart before `init seed`.
