# Bug 1801: two restores of a seed file from a wrong clock got one number

**Found by.** An independent tester of the fixes of the list.

**How it showed.** The clock was an hour ahead during `init seed`. Two restores of that file within the hour continued at the same number.

**Cause.** The seed's number and `issue_time` both came from that clock. `select_restore_number` separates such restores by the backup's age, which was then 0.

**Fix.** A site's first seed has the generation's lowest number again; a fix of [bug 1640](bug-1640-recreated-generation-reuses-numbers.md) had changed that.

A repeated `init seed` still numbers by its host's clock, since it must exceed the versions of the earlier seed. `init push --seed` therefore compares such a file with the clock of each administration machine. It waits for up to a minute until the file's time has passed, and otherwise refuses it. Every start from a pushed file is thus numbered by the clocks.

Counting a negative age from 2025 was rejected: it would separate the numbers, but a restore after that hour would then get a lower one.

**Limit.** The comparison does not help if the administration machines of both operators are ahead too, or if the stores get the file in another way: by hand, or from a publisher that is started despite the refusal.

**Test.** The scenarios `seed_clock_repeats_restore_number` and `repeated_seed_clock_repeats_restore_number`. After a refusal, the second repeats `init seed` and then compares the restores as before.

**Cost.** `init push --seed` may wait for a minute. An administration machine whose clock is further behind cannot push a recent repeated seed.
