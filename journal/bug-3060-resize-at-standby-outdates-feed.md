# Bug 3060: a resize or unfreeze at a standby left a feed `outdated`

**Found by** an independent test, feeds 14.

**How it showed.** The refused file was not imported before its next delivery, although its importer ran.

**Cause.** The importer never took over for a file that it had polled, whatever had refused it.

**Fix.** It remembers a poll with `max_records` and the settings, and not at all while the list is frozen. For any other cause, it confirms the successor's [claim](feed-history.md).
The first attempt made the importer interrupt the resize itself, in 4 of 4 runs: a query had the `max_records` of a version that was only staged. It now has that of the saved one.

**Test.** `last_importer_takes_over_again_once_the_cause_of_a_refusal_has_ended`, and the scenario `resize_at_standby_outdates_feed`.
