# Bug 1083: further complete downloads stayed `outdated`

**Found by.** An independent tester of the fixes of bugs 1004 to 1007 and 1021.

**How it showed.** The download of an unchanged feed stopped before its more specific rows, and the complete one was ignored. The same happened after a cut at the former end, and after two equal cuts.

**Cause.** The fix of [bug 1004](bug-1004-complete-download-stays-outdated.md) covered only new contents. It also takes a second file with the same entries and a line terminator for a confirmed end.

**Fix.** The accepted contents can complete a download too.

**Open.** The other two cases have the bytes and times of a deliberately shortened feed and its old copy. They are reported as `outdated` until the next file or `feeds accept`.

No rule separates them. Let a feed gain lines at time 2 and lose them at time 3, with no poll between, and let a backup of time 2 return. The publisher sees the short file at times 1 and 3,
and the long one at time 2: exactly what it sees of a cut at the former end. Two equal cuts are the same with the first cut as the short file. Applying the long file would list withdrawn entries without a fault;
`older_file_that_extends_the_published_one_is_outdated_if_other_files_contradict_it` requires the hold.
An attempt kept the recent files after a second equal one, and accepted a prefix that has removed the former end. That test then failed: an old copy of 100 entries undid the withdrawal of the last two. It was undone.

**Test.** The scenario `unchanged_download_stays_outdated`. `confirmed_cut_outdates_download` is expected to fail.

**Cost.** None.
