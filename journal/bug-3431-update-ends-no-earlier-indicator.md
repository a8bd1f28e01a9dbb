# Bug 3431: an update cannot end a STIX indicator of an earlier publication (open)

**Found by** an independent test of the fix of [bug 3012](bug-3012-published-indicator-outlasts-validity.md).

**How it shows.** A later version of a published indicator is revoked, has expired, or ends sooner. Its entry stays until the latest end that any update has stated. `publish` reports the first two as skipped.

**Cause.** An entry does not record which indicators list it, so a new version of one indicator looks like another indicator of the same URL.

**Failed attempt.** Letting the later statement win lost the entries of other indicators and feeds: [bug 3430](bug-3430-withdrawal-deletes-too-much.md).

**What a fix needs.** Each entry would store the ID and the end of its published indicators. A version with another pattern also needs the entries of an ID. Until then, watch the collection as a feed, publish all its files together, or delete the URL.

**Test.** `known_issue_3431_update_ends_the_indicator_of_an_earlier_publication`.
