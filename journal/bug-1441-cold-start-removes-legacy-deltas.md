# Bug 1441: a cold start deleted the deltas for clients of 0.2.0

**Found by.** An independent tester of the fix of bug 889.

**How it showed.** After a cold start each such client got 404 for its delta, and then fetched the whole snapshot.

**Cause.** The publisher kept the deltas of the last 288 numbers, and a jump skips more.

**Fix.** It keeps the 288 files with the highest numbers.

**Test.** The scenario `cold_start_removes_legacy_deltas`.

**Cost.** None.
