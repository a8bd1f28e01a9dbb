# Bug 982: cached records hid the most specific one

**Found by.** An independent tester of the fixes of the client.

**How it showed.** With five less specific records in the cache, a result omitted the URL's own record. The verdict was right.

**Cause.** The fix of [bug 869](bug-869-repeated-check-never-finishes.md) counted every cached record towards the five.

**Fix.** A cached record counts only if it is among the five most specific matches.

**Test.** The scenario `cached_records_hide_most_specific_record`.

**Cost.** None.
