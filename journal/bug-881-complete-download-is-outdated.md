# Bug 881: the complete download after an interrupted one was `outdated`

**Found by.** An independent tester of the fixes of the list.

**How it showed.** After one interrupted `wget`, none of 150 new entries was listed, and 10 withdrawn ones stayed.

**Cause.** The fix of bug 802 trusted the time of a held file. A cut file has that of its last write, and the complete one the server's, which is earlier.

**Fix.** A file that is older than a held one is outdated only if it lacks an entry that a held file has added.

**Test.** `file_that_is_older_than_a_held_one_is_outdated_only_if_it_lacks_its_additions`.

**Cost.** Up to 8 KB of state for a held feed. Of more than 256 additions only a sample is kept, which can miss an older file that lacks under about 1% of them.
