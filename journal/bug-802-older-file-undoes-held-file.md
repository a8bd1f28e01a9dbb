# Bug 802: an older file removed a held file's entries

**Found by.** An independent tester of the fixes of the list.

**How it showed.** After a failover, a two-hour-old download unlisted all 150 entries that a held file had added.

**Cause.** The fix of bug 305 compared unknown contents only with the last accepted file.

**Fix.** They are also compared with a held file.

**Test.** The scenario `older_file_undoes_held_file`.
