# Bug 1600: a disk from before a jump that the backup includes blocked a restore

**Found by.** An independent tester of the stores.

**How it showed.** During a restore, one store or the publisher started with a disk that was older than the backup, with a cold start between the two. No version was saved, and no process exited.

**Cause.** A seed file has no certificates of earlier jumps, so nothing linked the two histories. The seeded stores waited for the old node, which ignored stores whose disks were not complete.

**Fix.** A store yields once a quorum of each operator and the publisher have a history with a later jump, whether or not their disks are complete ([bug 1443](bug-1443-old-disk-blocks-interrupted-restore.md) argues the safety). A publisher exits, with its files untouched, once a quorum of each operator has such a history from a seed file.

**Test.** `disk_from_before_a_jump_that_the_backup_includes_blocks_no_restore` and the scenario `disk_before_jump_blocks_restore`.

**Cost.** The old store refills, although its versions were ancestors of the backup.
