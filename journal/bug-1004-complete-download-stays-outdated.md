# Bug 1004: the complete download after an interrupted one stayed `outdated`

**Found by.** An independent tester of the fixes of the list.

**How it showed.** The complete file was ignored if the cut one was the feed's first, was cut among appended lines, followed another held file, or listed an entry that a later row withdraws.

**Cause.** The fix of [bug 881](bug-881-complete-download-is-outdated.md) distrusted only the time of a held file, and recognized the complete one by its entries.

**Fix.** The state has the size, digest and time of a feed's last 16 files. New contents are not outdated if every file with a later time is a prefix of their bytes.

A deliberate removal of the last entries leaves a prefix too. So the time still decides if the older file was accepted before or brings back a removed former end,
or if `feeds accept` or a second download has confirmed the later file. A cut that was applied because it lacks at most five known entries therefore still waits for the next file or `feeds accept`,
like the other ambiguous files of [bug 305](bug-305-old-copies.md).

**Tests.** The scenario `complete_download_stays_outdated` with its variants, and `complete_download_follows_interrupted_ones_at_any_offset`.
`older_file_that_extends_the_published_one_is_outdated_if_other_files_contradict_it` has the limits.

**Cost.** A second read of each changed file, and 1 to 4 KB of state for each feed under a new key. An old copy that was never imported is applied if it only appends entries to the published file, because it equals a complete download.
