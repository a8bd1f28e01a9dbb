# Bug 1084: an upgrade between two downloads outdates the complete one

**Found by.** An independent tester of the fixes of bugs 1004 to 1007 and 1021.

**How it showed.** An earlier release imported an interrupted download. After the upgrade the complete one was `outdated`.

**Cause.** The earlier state has only the held file's time, which counts as that of the last accepted file.

**Open.** The fault is reported, and ends with the next file or `feeds accept`. Disregarding that time was rejected: every old copy would then be applied without a fault.

A second attempt disregarded it only for a file that starts with a held file which has added entries. An old copy can do that too, so it was undone ([bug 1402](bug-1402-upgrade-applies-old-copy.md)).

**Test.** The scenario `upgrade_outdates_complete_download` is expected to fail.
