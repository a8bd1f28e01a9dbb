# Bug 869: Safe Browsing never answered for a URL with many entries

**Found by.** An independent tester of the embedded client.

**How it showed.** A URL that 14 entries cover got a 503 at every repetition.

**Cause.** Each repetition took its records from the cache, and queued five further lookups.

**Fix.** Cached records count towards the five, if they are among the most specific ([bug 982](bug-982-cached-records-hide-specific-record.md)).

**Test.** `repeated_check_with_more_matches_than_the_capacity_is_answered_from_the_cache`.

**Cost.** None.
