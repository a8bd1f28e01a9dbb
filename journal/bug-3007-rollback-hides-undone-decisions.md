# Bug 3007: a rollback ended decisions that its dry run did not name

**Found by** an independent test, feeds 16.

**How it showed.** A pinned entry later left with its feed, and a deleted false positive returned.

**Cause.** The report read only the changed records.

**Fix.** Both rollbacks compare the decisions of each entry whose record stays, and the published exceptions. The result has them as `decisions`.

**Tests.** `entry_model.rs` compares each report with the model. `rollback_names_the_decisions_that_change_no_record`, and the scenario `rollback_hides_undone_decisions`.
