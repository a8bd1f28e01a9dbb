# Bug 1067: a repeated rollback ended its own removal

**Found by.** An independent tester of the operator's tools.

**How it showed.** A feed's host was rolled back, a page of it was allowlisted, and the rollback was repeated. After `allow --remove`, only
generation 1 listed the host.

**Cause.** A rollback adds no override to an entry that is blocked anyway, and also dropped the earlier one. A forwarded rollback kept it.

**Fix.** In both, an earlier removal stays, unless the rollback's version has a manual or restored record for the entry.

**Test.** The scenario `repeated_rollback_splits_generations`. The model in `entry_model.rs` had the same mistake, and now requires the removal to last.
Its 200 random sequences never reached that rule; `list_equals_the_model_after_rollbacks_of_an_allowlisted_entry` does, and fails without it.

**Cost.** None.
