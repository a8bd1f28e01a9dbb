# Bug 3058: `feeds accept` applied a download of an earlier term

**Found by** an independent test, feeds 1.

**How it showed.** At a former leader it removed 30 newer entries and relisted 10.

**Cause.** The command skipped the rule that a download counts only once its server has answered in this term.

**Fix.** It requests the URL unless the leader has done so in this term, and always after a rollback. Without an answer it takes only a download of this term, or the last imported bytes. Watched files had the same mistake: a standby that has not had the last imported file accepts neither an earlier one nor the absence of one.

**Test.** `accept_applies_no_download_of_an_earlier_term_…`, `standby_that_has_missed_the_last_delivery_…`, `download_model.rs`, and the scenario `accept_applies_stale_download`.

**Cost.** A standby that has started after a feed's file was deleted refers its removal to the leader.
