# Bug 901: a long batch returned stale answers

**Found by.** An independent tester, as a lead. The developer of the fix reproduced it.

**How it showed.** A URL was added 3 s into a `blindlist_check_urls` and a Safe Browsing request of 40 s, with a freshness bound of 20 s. Both reported it as not listed.

**Cause.** Each answer was fresh when it arrived, and `CheckBatch` kept it until the last one had.

**Fix.** A final event has the expiry of its version. At the end of a batch an expired answer is taken again from the prefilter or the cache. If it needs a slot, it is refused with
`timeout`, and suspected if it was listed. Waiting for slots was rejected: other answers would expire meanwhile, so the batch might never end.

**Test.** The scenario `long_batch_returns_stale_answer`.

**Cost.** While versions change, a batch yields no more records than the freshness bound has slots ([bug 211](bug-211-more-matches-than-slots.md)).
