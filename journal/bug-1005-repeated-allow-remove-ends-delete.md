# Bug 1005: a repeated `allow --remove` ended a manual delete

**Found by.** An independent tester of the fixes of the list.

**How it showed.** A URL was deleted and allowlisted. `allow --remove` failed because the next generation's publisher was stopped. Repeating it, as the error advised, listed the URL in both generations.

**Cause.** The command left the allowlist first and ended a delete the second time. A repetition after a timeout did the same with one generation, and also to a removal by `publish` or `rollback`.

**Fix.** The entry records that `allow --remove` has kept its delete. The command then has nothing to change, and is only forwarded. The mark ends with the delete, or with the entry's next `publish --update`.

Asking the next generation whether the command is a repetition was rejected, because that misses a lost confirmation.

**Tests.** The scenario `repeated_allow_remove_ends_delete`, and `repeated_removal_from_the_allowlist_keeps_a_delete_until_it_is_published_again`.
The models in `entry_model.rs` and `operations.rs`, and `repeated_command_reaches_the_generation_that_missed_it`, expected the loss. They now expect the delete, and still end one of a URL that was not allowlisted.

**Cost.** Ending such a delete takes two commands, which the refusal names. The mark is a trailing part of the entry's state, so earlier state decodes unchanged.
