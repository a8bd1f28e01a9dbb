# Bug 961: a restart of all nodes made the publisher's copy unusable

**Found by.** An independent tester of the fixes of restores and keys.

**How it showed.** All nodes restarted with intact disks. Twenty versions later the stores returned to copies from before that restart. None took the confirmed versions from the running publisher.

**Cause.** The [attempt to fix bug 889](bug-889-late-workers-reuse-number.md) made the number jump at that restart. The publisher had pruned the version that linked both ranges, so the two histories looked unrelated.

**Fix.** The attempt was first undone. The jump has since returned, and every node now keeps its certificate beyond the retention.

**Test.** The scenario `publisher_copy_unusable_after_cold_start`, and `stores_from_before_pruned_jumps_follow_the_publisher`.

**Cost.** That of bug 889.
