# Bug 3001: the file of a confirmed rollback undid it later

**Found by** an independent test, feeds 3.

**How it showed.** 100 entries of the target left when `removal_delay` ended. A false positive was listed when its `allow` expired.

**Cause.** A rollback overrode only the records that differed at its time, so it missed delayed removals and allowlisted entries. A replacement missed the latter too.

**Fix.** Both override what the sources state, whether or not the allowlist hides it. A rollback records the digest of each newer file with delayed changes, and an import of that file discards their timers.

**Tests.** `entry_model.rs`, and the scenario `rollback_misses_pending_changes`.

**Cost.** The feed state has a new key, which an earlier release ignores: as the leader, it applies those changes after one more delay. An allowlisted entry of a feed that `publish` lacks now stays unlisted after `allow --remove`.
