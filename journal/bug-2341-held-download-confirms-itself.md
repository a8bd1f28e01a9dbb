# Bug 2341: a cut download confirmed an equal one after a change of settings

**Found by.** An independent tester of the fixes of bugs 2221 and 2240.

**How it showed.** As in [bug 2221](bug-2221-held-file-confirms-itself.md), but the second download had another time in its header. 150 of 1,000 entries were removed without a fault.

**Cause.** That fix compared bytes, and the entries that a wider `row_filter` had added counted as the file's.

**Fix.** The first import with other settings confirms no held file, and no held last line, as a second reader added.

**Test.** The scenario `held_download_confirms_itself`, and `held_last_line_is_not_confirmed_by_an_import_with_other_settings`.

**Cost.** A real fall waits for one more file if the settings change during its hold.
