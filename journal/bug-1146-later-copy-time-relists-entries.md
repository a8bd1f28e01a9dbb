# Bug 1146: bug 1081 returned if a backup had a later time

**Found by.** An independent tester of the fixes of bugs 1101 to 1105.

**How it showed.** The copy had the time of its backup, and listed withdrawn entries again.

**Cause.** The fix of [bug 1104](bug-1104-rounded-time-relists-entries.md) still compared times.

**Fix.** A file with the bytes of a recent one completes nothing, whatever its time.

**Test.** The scenario `later_copy_time_relists_held_entries`.

**Cost.** A held file that is downloaded again after a cut is `outdated` until the next one.
