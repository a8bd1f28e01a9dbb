# Bug 3430: a withdrawal in an update ended the statements of other sources

**Found by** an independent test of the fixes of [bug 3005](bug-3005-update-leaves-false-positive-listed.md) and [bug 3012](bug-3012-published-indicator-outlasts-validity.md), which had caused it. No release has it.

**How it showed.** In `publish --update`, a revoked indicator or a row with `verified=no` unlisted a host that a feed reported, for good. A `false positive` row ended the exception of its URL. A short indicator ended the entry of another one that was valid until 2099.

**Cause.** The fixes treated the end of one report as a person's decision on the entry.

**Fix.** Only a selected row that calls its URL harmless is such a decision, and it ends no exception. A revocation is none.

**Tests.** `revoked_indicator_of_an_update_has_ended_and_is_no_delete`, `unconfirmed_or_filtered_row_of_an_update_is_no_delete`, `indicator_of_an_update_shortens_no_earlier_one`, and the scenarios `withdrawal_ends_exception` and `revocation_hides_other_sources`.

**Cost.** [Bug 3431](bug-3431-update-ends-no-earlier-indicator.md) was open again until entries stored their indicators.
