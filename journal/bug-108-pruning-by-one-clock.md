# Bug 108: the publisher's clock alone pruned retained versions

**Found by.** An independent tester of the stores.

**How it showed.** After a publisher's clock that had been 8 days behind was corrected, all six stores deleted versions that were 30 s old.

**Cause.** The age of a version came from its issue time alone. The store's clock only limited the present.

**Fix.** A store records in the file `save-times` when it held which version, and prunes only what has also aged by its own clock or by that of
another store of its operator. A refilled store fetches by the same rule.

**Test.** `publisher_clock_that_was_behind_removes_no_history`; the scenario `publisher_clock_prunes_history`.
`each_corrupt_file_is_detected_and_replaced` now expects the new file, and treats it like `state`.

**Cost.** A small file, written at most 128 times in a retention period. After the upgrade the stores prune nothing for one period, so their disks
hold up to two.
