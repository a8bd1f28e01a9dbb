# Bug 1801: two restores of a seed file from a wrong clock got one number

**Found by.** An independent tester of the fixes of the list.

**How it showed.** The clock was an hour ahead during `init seed`. Two restores of that file within the hour continued at the same number.

**Cause.** The seed's number and `issue_time` both came from that clock. `select_restore_number` separates such restores by the backup's age, which was then 0.

**Fix.** A site's first seed has the generation's lowest number again; a fix of [bug 1640](bug-1640-recreated-generation-reuses-numbers.md) had changed that.

**Open.** A repeated `init seed` still numbers by its host's clock, since it must exceed the versions of the earlier seed. Counting a negative age from 2025 would separate the numbers, but a restore after that hour would then get a lower one. No code was tried.

**Test.** The scenario `seed_clock_repeats_restore_number`. `repeated_seed_clock_repeats_restore_number` is expected to fail.
