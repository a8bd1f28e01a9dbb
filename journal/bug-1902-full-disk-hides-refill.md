# Bug 1902: a next publisher on a full disk did not invalidate the export

**Found by.** An independent tester of the fixes of bugs 1800 to 1840.

**How it showed.** It refilled into memory and confirmed an `allow`. The generation was later seeded from the earlier export.

**Cause.** The fix of [bug 1803](bug-1803-export-before-refill-seeds-generation.md) looked only for files.

**Fix.** A change that the next generation has saved invalidates the export too.

**Test.** The scenario `full_disk_hides_refill_from_export`.

**Cost.** None.
