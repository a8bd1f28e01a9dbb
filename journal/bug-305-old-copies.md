# Bug 305: Old copies of feeds reverted the list

**Found by** an independent tester of the publisher.

**Symptoms.** A directory restored with `cp -r`, an older file at a running publisher, and a standby's removed feed or older `feeds.toml` were applied without a fault. One time in the future blocked good files.

**Cause.** Only the modification time marked an old copy, and only until the process had seen a current file.

**Fix.** One function, `find_outdated_cause`, decides from the saved version alone. Each feed's history has the latest time of an accepted file, its settings' digest and time, and short digests of its last
2,016 contents, and outlasts the feed's removal. Times in the future are neither stored nor compared.

A copy with a new time and earlier contents is byte for byte a deliberate undo: after the files A and B, both a restore and the feed's author write A at the present time.
The publisher has the same saved state, bytes and times in both cases, and the list must be B in the first and A in the second, so every rule is wrong in one. One that changes up to five entries is applied with a notice, and a larger one waits for a person or another file.
A copy with a new time whose contents were never imported cannot be recognized; only the guard limits it. The directory's identity was rejected as evidence, because a standby would then decide differently.

**Tests.** `old_copies_are_outdated_with_and_without_restarts`, `copy_of_a_removed_feed_is_outdated_until_it_is_accepted`, `older_or_missing_settings_are_outdated`, and five scenarios.
Three `known_issue_305` tests are expected to fail: the two copies that are applied, and the deliberate revert that waits. Each names a passing test that requires the opposite result for the same files.

**Cost.** Up to 8 KB of state for each feed, replicated whenever a feed changes. An exact revert of over five entries, or the deletion of `feeds.toml`, needs `feeds accept`.
