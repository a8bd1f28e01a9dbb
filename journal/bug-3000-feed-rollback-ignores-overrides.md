# Bug 3000: `rollback --feed` removed first-list entries and relisted false positives

**Found by** an independent test, feeds 2.

**How it showed.** After the rollback of a new feed, the 50 entries that it shared with the first list were gone. A false positive that an earlier rollback had removed was listed again.

**Cause.** The rollback was an import of the old contents. The bad update had ended those statements, and each restored record counted as a new report.

**Fix.** Where the feed's record differs, `restore_listing` replays the other feeds' changes on the target's entry, and takes the decision that survives. An accepted popular entry returns too, and the result names the allowlisted ones.

**Tests.** `entry_model.rs`, `rollback_of_one_feed_restores_its_accepted_popular_site_…`, and the scenario `feed_rollback_ignores_overrides`.

**Cost.** A first-list entry that the feed has listed and dropped again since the target stays removed. Nothing records which feed has ended it.
