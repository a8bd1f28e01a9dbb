# Bug 301: Confirmed manual changes were lost

**Found by** independent testers of the feeds and of the publisher.

**Symptoms.** A feed overwrote a manual record for good. A delete of an absent entry was not recorded. `allow` erased a manual entry. A rollback turned manual
entries into temporary ones. `publish` left an entry of the first list unattributed.

**Cause.** The table held the only copy of a manual record, and an entry had one flag for both manual and temporary overrides.

**Fix.** An entry keeps each source's statement apart (`Statements` in `entry.rs`), and `derive_record` computes the record. The allowlist and holds hide a record and change no statement.
Statements are stored only where the table does not imply them, so earlier state decodes unchanged, and `publish` of a whole list stores nothing for each entry. `rollback` sends the target version's statements.

The same mistake was in three more places: `allow` erased entries of the first list and approvals of popular sites, `allow --remove` ended the overrides of all held entries, and a
publisher without a feed directory recorded no manual change. One exception remains there: a delete of an entry that an update has added leaves no state, or a
list that a program maintains would fill the feed state.

**Tests.** `entry_model.rs` compares random commands, feed changes and restarts with a model; a failover is a restart there, since all state is in the version.
Its case 249, beyond the 200 that CI runs, failed because the model lacked the guard that refuses a reset to an empty list. With that guard, 3,000 cases pass. Five scenarios in `scenarios/feeds` and
`scenarios/publisher`. The earlier model in `operations.rs` and `long_detail_is_stored_once_and_survives_while_its_entry_is_unlisted` expected the losses, and now expect the manual state.

**Cost.** A new format marker in the feed state, which earlier publishers refuse instead of dropping statements. They also refuse the new `rollback` request. `publish` and `rollback` visit every entry's state.
Updates replicate 35 more bytes for each entry also without feeds.
