# Bug 304: Four ways past the guard

**Found by** an independent tester of the publisher.

**Symptoms.** `--allow-growth` allowed a fall. A `grown` hold confirmed the next, cut file. No growth guard followed an empty file. `feeds reset` just after a start removed a refused feed's entries.

**Cause.** The two options were one flag. Any hold counted as the first of two files. Growth was compared with 0. The reset read a report that was still empty.

**Fix.** `SizeOverrides` has one flag for each guard, also in `replay`. An ignored file confirms nothing. Growth is compared with the last count that was not 0. `feeds reset` polls the directory first, and `feeds status` waits for the first poll.

**Tests.** `replacement_is_refused_for_a_large_fall_or_rise`, `grown_file_confirms_no_fall`, `reset_reads_the_directory_first`, `empty_feed_removes_its_entries_once_it_is_accepted` (which expected the unguarded rise), and four scenarios.

**Cost.** `feeds reset`, and `feeds status` after a start, take as long as a poll.
