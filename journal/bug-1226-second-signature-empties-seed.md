# Bug 1226: a second run of "Sign the first version" emptied `first.seed`

**Found by.** An independent tester of the operator's tools, as a lead. The developer of the fix reproduced it.

**How it showed.** `init seed` refused the second run, but the master site's `first.seed` was then empty.

**Cause.** The shell of the runbook truncated the file before the command started.

**Fix.** The block writes `first.new`, and renames it on success, like the backup and the seed of a later generation.

**Test.** `refused_second_signature_keeps_the_first_seed_file`.

**Cost.** None.
