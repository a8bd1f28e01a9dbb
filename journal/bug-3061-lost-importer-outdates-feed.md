# Bug 3061: a current feed stayed `outdated` after its importer's host was lost

**Found by** a review of the stated limits.

**How it showed.** A file of the importer's last five minutes waited for the next delivery.

**Cause.** Only the importer could vouch for a file from before the term.

**Fix.** The successor [claims](feed-history.md) the file, and imports it if the importer stays silent.

**Open.** The file still waits if it is a revert, a new feed or `feeds.toml`, or if the successor's process has never read the last imported file. Each equals an old copy, which `successor_ignores_old_copies_with_new_modification_times` and the scenario `elected_standby_ignores_old_copy` require to be ignored. `known_issue_3061_…` is expected to fail.

**Test.** The last step of every run of `takeover_model.rs`, `last_importer_rejects_the_claim_…`, and the scenario `lost_importer_outdates_feed`.

**Cost.** A file that only a standby has moves the leadership once. An old revision that has never applied, and reaches a standby after a newer one, applies if the importer is also lost.
