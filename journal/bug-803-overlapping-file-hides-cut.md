# Bug 803: an overlapping file hid a cut in `publish`

**Found by.** An independent tester of the fixes of the list.

**How it showed.** `publish a.txt b.txt` removed 599 entries of a cut `a.txt` without a warning.

**Cause.** The fix of bug 306 looked for each file's former end in the union of all files.

**Fix.** For several files, the rule for a large fall without additions applies too. A cut that comes with additions can still hide behind an
overlapping file, up to a fifth of the list.

**Test.** The scenario `overlapping_file_hides_cut_publish`.
