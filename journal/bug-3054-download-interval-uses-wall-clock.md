# Bug 3054: a stored due time stopped downloads

**Found by** three independent tests, contracts 7, stores 6 and feeds 19.

**How it showed.** After a wall clock had been ahead, or `interval` was lowered, no request followed until the former due time.

**Cause.** The downloader stored that time, in Unix seconds.

**Fix.** It stores the monotonic time of the last request. The saved times had the same mistake: a feed is now imported again if its last import lies in the future, and no delay starts after the present.

**Test.** `step_of_the_wall_clock_moves_no_download`, `lower_interval_applies_at_the_next_poll`, `import_by_a_clock_that_was_ahead_…`, and the scenario `lower_interval_has_no_effect`.
