# Bug 781: a restore from the first seed file reuses numbers (open)

**Found by.** An independent tester of the restores.

**How it showed.** After "Restore" with the output of `init seed`, version 3 was confirmed twice.

**Cause.** With every node erased, that is exactly a first start, which counts from 1.

**Fix.** None. A jump after every first seed would end it, and with it the small numbers of generation 1.

**Test.** The scenario `first_seed_restore_reuses_numbers`, an expected failure.
