# Bug 961: a restart of all nodes made the publisher's copy unusable

**Found by.** An independent tester of the fixes of restores and keys.

**How it showed.** All nodes restarted with intact disks. Twenty versions later the stores returned to copies from before that restart. None took the confirmed versions from the running publisher.

**Cause.** The [attempt to fix bug 889](bug-889-late-workers-reuse-number.md) made the number jump at that restart. The publisher had pruned the version that linked both ranges, so the two histories looked unrelated.

**Fix.** That attempt is undone, since this loss lies within the assumption of P3, and bug 889 does not.

**Test.** The scenario `publisher_copy_unusable_after_cold_start`.

**Cost.** Bug 889 is open again.
