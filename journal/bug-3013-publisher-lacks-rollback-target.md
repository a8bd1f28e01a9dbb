# Bug 3013: no publisher could roll back beyond 16 versions after a snapshot

**Found by** an independent test, feeds 11.

**How it showed.** `rollback --config` failed at all three publishers with "the stores hold versions 4 to 24", although each store had version 2.

**Cause.** Publishers had no retention, and the command reads the publisher's own directory.

**Fix.** Publishers have the stores' retention, and the message names the directory. A publisher holds the files that its disk has not taken in memory, so beyond 32 of those it keeps only the newest 16 versions, as before.

**Tests.** The scenario `publisher_lacks_rollback_target`. `versions_are_kept_for_the_retention_and_then_removed` expected at most 22 versions at the publisher, and now expects those of a store.
`publisher_with_a_full_disk_keeps_only_the_newest_versions_in_memory` has that bound. Three scenarios need a publisher that has pruned, and now set a short retention.

**Cost.** A publisher needs a store's disk space. One that starts with an empty disk lacks the earlier versions, so the rollback needs another publisher or `--store-directory`.
