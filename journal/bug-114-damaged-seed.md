# Bug 114: a damaged backup passed `init push`, and then blocked the intact one

**Found by.** An independent tester of the operator's tools.

**How it showed.** A backup that lacked 100 bytes was pushed with exit code 0. The failed start left `key-statements`, so the intact file was skipped.

**Cause.** `push` checked only the first 15 bytes, and the host skipped as in bug 102.

**Fix.** `push` verifies the checksum, signature and certificate with the function that the nodes use. A stopped node without a saved version always
takes the file.

**Test.** `push_refuses_a_damaged_backup_and_nodes_that_have_other_versions`; the scenario `damaged_seed_is_not_replaced`.

**Cost.** `push --seed` holds the file in memory once.
