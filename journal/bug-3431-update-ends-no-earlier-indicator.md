# Bug 3431: an update could not end a STIX indicator of an earlier publication

**Found by** an independent test of the fix of [bug 3012](bug-3012-published-indicator-outlasts-validity.md).

**How it showed.** A later version of a published indicator was revoked, had expired, or ended sooner. Its entry stayed until the latest end that any update had stated.

**Cause.** An entry did not record which indicators list it, so a new version of one indicator looked like another indicator of the same URL.
The end was stored as an expiring decision, of which an entry has one. So a delete with `--expires-in` also ended an indicator for good, however long that was valid.

**Fix.** The rule is that an indicator ends only its own listing. An entry stores the ID, rank, end and record of each published indicator, and the decision that they hide. An update with indicators reads every entry's header to find the listings that it replaces.

| Option | Verdict |
|---|---|
| Let the later statement on an entry win | Built earlier, and undone. It lost the entries of other indicators and feeds: [bug 3430](bug-3430-withdrawal-deletes-too-much.md) |
| Add the IDs to the expiring decision | An expiring delete would then also end the indicators without a `valid_until` |
| **A layer between the expiring decision and the permanent one** | Built |
| An index from IDs to entries | Release 0.3.0 would change entries and leave it stale. The scan of the headers needs no second copy |
| Let a version with the same `modified` replace all entries of its ID | A source that omits `modified` and reuses IDs would lose entries, so it replaces only those that it names |
| Remember ended versions | The state would grow without a bound. An old version that is published again lists its entries, as before |

A publisher of 0.3.0 reads such an entry as a permanent record, which is how it stores any indicator. If it changes the entry it drops the listings, and the record stays until a delete or a replacement, like those that it has published itself.
The time of the next end has a reserved key of its own, since that release computes the other one without the indicators.

**Tests.** `update_ends_the_indicator_of_an_earlier_publication`, `indicator_returns_after_an_expiring_delete`, `list_equals_the_model_with_published_indicators`, and the scenario `update_ends_indicator`, whose `--case=release` changes to 0.3.0 and back.
The model was extended first. It found that a rollback lost the override of a first list's indicator, and that a dry run named a decision if only the order of the listings differed.

**Cost.** About 50 bytes and the indicator's name for each such entry. The annotations of the socket API have another format, which no release had.
