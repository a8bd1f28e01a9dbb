# Bug 1600: a disk from before a jump that the backup includes blocked a restore

**Found by.** An independent tester of the stores.

**How it showed.** During a restore, one store or the publisher started with a disk that was older than the backup, with a cold start between the two. No version was saved, and no process exited.

**Cause.** A seed file has no certificates of earlier jumps, so nothing linked the two histories. The seeded stores waited for the old node, which ignored stores whose disks were not complete.

**Open.** Erasing that node ends it. Commit 9a3eb3d let it yield to a higher restore prefix of all parties, caused [bug 1884](bug-1880-intact-publisher-yields.md), and is undone. Untried: the seed file could carry the certificates of the jumps, which needs no clock.

**Test.** `known_issue_1600_disk_from_before_a_jump_that_the_backup_includes_blocks_no_restore` and the scenario `disk_before_jump_blocks_restore` are expected to fail.

**Since 0.3.0.** [A declared restore](versions-declared-restores.md) replaces this mechanism. That entry has the present tests, and what remains open.
