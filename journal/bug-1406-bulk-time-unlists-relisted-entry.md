# Bug 1406: one bulk time turned Unix times into dates

**Found by.** An independent tester of the fixes of the list and of the move to a new generation.

**How it showed.** The first 1,000 of 3,002 rows shared a Unix time that is also a `DDMMYYhhmm`. An entry that was listed again stayed unlisted.

**Cause.** The fix of [bug 1006](bug-1006-unordered-time-cancels-withdrawal.md) sampled the first 1,000 times, with duplicates.

**Fix.** The sample is spread over all times, and at least half of the distinct ones must be such dates too.

**Test.** `rows_with_one_bulk_time_do_not_turn_unix_times_into_dates`.

**Cost.** An import sorts the times of its listings.
