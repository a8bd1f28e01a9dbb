# Bug 1840: after a mirror's outage of ten minutes, clients requested only the older snapshot

**Found by.** An independent tester of the fix of bug 1627.

**How it showed.** The mirror lacked the new deltas for 605 s. Afterwards each client downloaded the whole snapshot, or stayed behind if the mirror lacked that too.

**Cause.** The fix of [bug 1627](bug-1627-damaged-delta-after-snapshot.md) avoided a missing delta like a damaged one, and a failed snapshot never led back to it.

**Fix.** Only a damaged delta, or a missing one whose merged delta the source has, is avoided, and only until a source answers without the snapshot.

**Test.** `mirror_that_lacks_all_new_deltas_causes_no_download_of_an_older_snapshot`.

**Cost.** That of bug 1627.
