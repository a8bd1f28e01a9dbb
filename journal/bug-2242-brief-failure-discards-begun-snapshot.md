# Bug 2242: a mirror's brief failure discarded a begun snapshot

**Found by.** An independent tester of the attempted fix of bug 2026. No release had this bug.

**How it showed.** An agent had verified 81% of a snapshot when its mirror answered 404 for 10 s. It then downloaded 526 kB of a newer snapshot instead of the remaining 74 kB.
If the mirror regained only the first snapshot, the agent stayed `off`.

**Cause.** The client left a begun snapshot after four failed answers, which took about 2 s. It deleted the chunks before it had a byte of the replacement, and never returned.

**Fix.** The attempted fix of bug 2026 is reverted. Probing the newer snapshot first would still discard the chunks when only the begun one is briefly missing.

**Test.** The scenario `brief_failure_discards_begun_snapshot`, also with `--both`.

**Cost.** Bug 2026 stays open.
