# Bug 211: A URL that six entries cover was always refused

**Found by** an independent tester of the embedded client. The Safe Browsing case was a known limit.

**Symptom.** In `fleet` such a URL got `too_many_lookups` at every attempt, with a current prefilter and no fault. A Safe Browsing request with more listed URLs than a version has slots
got a 503 at every repetition, which named only one of them.

**Cause.** The queue holds five lookups, and a check was admitted only with all of its lookups. Each version clears the cache from which a repeated request is answered.

**Fix.** If the prefilter matches all of a check's expressions that need a slot, the check looks up the most specific that fit. One record makes it `listed`; without one it continues with the rest.
Looking up all was rejected: 30 matches take 15 minutes, which outlasts a version.

**Open.** A request of many listed URLs still gets a 503, which names every URL that is listed or suspected. No verified answer is possible: constant traffic allows one record in 30 s,
and a replaced version expires within ten minutes, so at most 20 records are fresh at once. An expired record cannot be carried to the next version, because the prefilter's delta
shows neither a changed threat type nor another entry with the same prefix. Reporting prefilter matches as records would be an unverified answer.

**Tests.** `prefilter_matches_beyond_the_capacity_are_looked_up_until_one_is_listed` failed with the fix disabled. `scenarios/check_queue/listed_url_refused_while_protected.py` runs the real client,
and `extension/test/safe-browsing.test.js` sends 20 listed URLs. The scenario `many_listed_urls_get_no_matches` is expected to fail.

**Cost.** Such a result omits the least specific matches.

**Closed.** [The design's entry](safe-browsing-callers.md#more-listed-urls-than-slots-is-a-limit-bug-211) has what became of the open part, and its present tests.
