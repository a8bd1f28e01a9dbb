# Bug 1104: bug 1081 returned if a backup rounded the time

**Found by.** An independent tester of the fixes of bugs 1045 to 1085.

**How it showed.** The old copy came from `tar`, which keeps whole seconds, and listed withdrawn entries again.

**Cause.** The fix of [bug 1081](bug-1081-old-copy-of-held-file.md) required equal times.

**Fix.** An earlier time counted too, and since [bug 1146](bug-1146-later-copy-time-relists-entries.md) any time does.

**Test.** The scenario `rounded_time_relists_held_entries`.

**Cost.** None.
