# Bug 3100: a backup during a history conflict replaced the only good one

**Found by.** An independent test, operator 1.

**How it showed.** All stores and publishers returned to old disks and reported the conflict. The scheduled backup exported version 3 over the only file with version 6, and the restore lost confirmed entries.

**Cause.** `export` compared the peers' numbers and ignored the conflict. The manual kept one file.

**Fix.** `export` fails at once on a node with a conflict. The manual keeps every earlier file, since a rollback may be unknown to all nodes. `--seed-file FILE` replaces only the seed file of an ancestor, as far as the node's history reaches back.

**Test.** The scenario `backup_in_conflict_replaces_good_backup`, and `backup_keeps_the_earlier_ones_and_replaces_no_file_of_a_later_version`.

**Cost.** The publisher deletes old backups itself. `--seed-file FILE` reads the file that it replaces.
