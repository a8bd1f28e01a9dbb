# Bug 1061: a refused feed file kept `allow` from the next generation

**Found by.** An independent tester of the operator's tools.

**How it showed.** A feed's download was an error page. `allow HOST` reported that the request had succeeded, but generation 2 kept the host listed.

**Cause.** The fix of bug 1003 reported the failed search as a failure of the request, which is not forwarded.

**Fix.** The result of `allow` has the search error. The change is forwarded, and the command then fails with that error.

**Test.** The scenario `refused_feed_stops_forwarded_allow`.

**Cost.** The socket API answers `completed` with the new field `search_error`, instead of `unavailable`.
