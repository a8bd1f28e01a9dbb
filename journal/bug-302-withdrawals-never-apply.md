# Bug 302: Feeds' withdrawals never applied after `publish` or `rollback`

**Found by** independent testers of the feeds and of the publisher.

**Symptoms.** `publish` of a feed's hosts as a plain list reported no change, and the feed could then withdraw none of them. An entry that a rollback had restored ignored a feed's new report and its withdrawal.

**Cause.** `publish` made an entry manual whenever its record differed from the feed's. A new report ended a temporary override only if the entry was unlisted.

**Fix.** An entry of `publish` is manual only if no feed has it, and the next `publish` decides that again. An entry of `publish --update` stays manual. A restored record yields to
any later change of a feed's listing. Entries that an earlier release has pinned cannot be told from decisions, so they stay manual; a rollback or a delete with `allow --remove` frees them.

**Tests.** `entry_model.rs`, `scenarios/feeds/publish_pins_feed_entries.py` and `scenarios/feeds/rollback_outlasts_new_report.py`.

**Cost.** `publish` no longer changes the type or detail of a feed's entry; `publish --update` does.
