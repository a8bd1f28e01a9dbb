# Bug 3061: a current feed stayed `outdated` after its importer's host was lost

**Found by** a review of the stated limits.

**How it showed.** A file of the importer's last five minutes waited for the next delivery.

**Cause.** Only the importer could vouch for a file from before the term.

**Fix.** The successor [claims](feed-history.md) the file, and imports it if the importer stays silent.

The first fix needed a process that had read the last imported file, which a stopped or restarted standby has not. The entries can show the order too, since the state has the time at which each was first listed.
An old copy lacks the newest ones. So a successor also claims a file that has never applied if it lacks nothing, or has over five entries that are newer than all that it lacks.

| Option | Verdict |
|---|---|
| Store the digests that a host has read | A stopped standby has read nothing |
| Only a file that lacks no entry | It can lose nothing, but most feeds drop old entries in every file |
| One newer entry suffices | An entry that has left and returned is in the old copy too |
| Store a sample of the last import's additions and removals | Each way of applying a file would have to maintain it |
| **Over five newer entries, by their stored times** | Built. It needs no new state |

**Open.** In each row both histories leave the successor with the same version, the same bytes and a new time, and the importer is silent. Only its lost disk could tell them apart.

| The file is current | The file is an old copy |
|---|---|
| A and B are imported. The source returns to A. | A and B are imported. The standby's directory is restored from a backup of A. |
| A is imported. The source withdraws its newest entry, and a stopped standby gets that. | The standby gets the revision before that entry, which the importer has skipped. |
| A new feed or `feeds.toml` arrives. | A file from before the recorded history, or one that only this host has had, is restored. |

Applying the right column loses entries without a fault, and holding the left one has a fault and ends with the next delivery. `successor_ignores_old_copies_with_new_modification_times` and the scenario `elected_standby_ignores_old_copy` require the hold. `known_issue_3061_…` is expected to fail.

**Test.** `succession_model.rs`, the last step of every run of `takeover_model.rs`, `last_importer_rejects_the_claim_…`, and the scenario `lost_importer_outdates_feed`.

**Cost.** A file that only a standby has moves the leadership once. If the importer is also lost, an old revision that has never applied does apply if it has a new time and one of these holds: it reaches a running standby after a newer one, the feed has got no new entry since, or the feed's six newest entries have all been in it before.
The model found that the second can remove an entry, if the source withdrew it in that revision and restored it before the importer's poll.
