# Bug 1402: an upgrade with a held file let an old copy pass

**Found by.** An independent tester of the fixes of the list and of the move to a new generation.

**How it showed.** a0def54 held an interrupted download from a stale mirror. After the upgrade the whole old copy unlisted 20 newer entries without a fault.

**Cause.** A fix of [bug 1084](bug-1084-upgrade-outdates-download.md) disregarded the time of a file that starts with a held file which has added entries. Older copies can have those entries too.

**Fix.** That fix is undone.

**Test.** `old_copy_that_starts_with_the_held_file_of_an_earlier_release_is_outdated`, with the saved state of a0def54.

**Cost.** Bug 1084 is open again. It is a reported fault that ends with the next file.
