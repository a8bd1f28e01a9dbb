# Bug 1084: an upgrade between two downloads outdates the complete one

**Found by.** An independent tester of the fixes of bugs 1004 to 1007 and 1021.

**How it showed.** An earlier release imported an interrupted download. After the upgrade the complete one was `outdated`.

**Cause.** The earlier state has only the held file's time, which counts as that of the last accepted file.

**Open.** The fault is reported, and ends with the next file or `feeds accept`. Disregarding that time was rejected: every old copy would then be applied without a fault.

A second attempt disregarded it only for a file that starts with a held file which has added entries. An old copy can do that too, so it was undone ([bug 1402](bug-1402-upgrade-applies-old-copy.md)).

No rule separates the two in that state. Let the download of a longer file of time 2 be cut at time 4. That file is the feed's next export if the accepted file had the time 1, and an old copy with
withdrawn entries if it had the time 3. The earlier release has overwritten that time with 4, so both histories have the same saved state and the same file. Only a superseded version has the lost time, and a publisher reads none.

**Test.** The scenario `upgrade_outdates_complete_download` is expected to fail.
