# Bug 3008: a rollback's removal outlasted the feed's change of that entry

**Found by** an independent test, feeds 18.

**How it showed.** An entry that was rolled back as `unwanted` stayed unlisted when its feed reported it as `malware`.

**Cause.** Only an added record ended a removal.

**Fix.** `apply_feed_change` ends it for a changed record too, as the manual stated.

**Tests.** `entry_model.rs`, and the scenario `rollback_outlasts_changed_report`.

**Cost.** A feed that changes the detail of a false positive lists it again. `allow` or a delete is the lasting remedy.
