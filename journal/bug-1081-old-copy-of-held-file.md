# Bug 1081: an old copy of a held file listed withdrawn entries again

**Found by.** An independent tester of the fixes of bugs 1004 to 1007 and 1021.

**How it showed.** A held file added five entries, and the next file withdrew them. The first returned with its old time, and was applied.

**Cause.** The fix of [bug 1004](bug-1004-complete-download-stays-outdated.md) took it for a complete download, since a held file is not among the accepted ones.

**Fix.** A file with the bytes of a recent one completes nothing, unless it has the accepted contents.

**Test.** The scenario `old_copy_of_held_file_relists_entries`.

**Cost.** None.
