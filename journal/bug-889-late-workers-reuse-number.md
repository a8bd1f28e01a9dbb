# Bug 889: a restore from copied disks reused a number if the workers started late

**Found by.** An independent tester of the operator's tools.

**How it showed.** With workers and frontends starting 5 s after the stores, version 2 was confirmed with a second list.

**Cause.** Only their reports revealed the restore, and the publisher waited 20 ticks for them.

**Fix.** That of [bug 104](bug-104-reused-version-numbers.md): every cold start jumps.

**Test.** `old_copies_of_every_disk_reuse_no_number`.

**Cost.** None beyond that fix.
