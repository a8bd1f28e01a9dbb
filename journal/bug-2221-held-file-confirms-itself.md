# Bug 2221: a held file confirmed itself when it was parsed again

**Found by.** An independent tester of the fixes of the feeds.

**How it showed.** A cut download with 171 of 201 entries was held as `shrunk`. After an upgrade, or a further value in its `row_filter`, the other 30 entries were removed without a fault.

**Cause.** The guard took any import with other entries for a later export. Other settings or another release find other entries in the same file. The hold of an unterminated last line had the same mistake.

**Fix.** A file with the bytes of the last imported one confirms neither hold. If an earlier release has recorded no digest of those bytes, the modification time is compared.

**Test.** The scenario `held_file_confirms_itself`, `held_file_is_not_confirmed_by_an_import_with_other_settings` and `held_last_line_is_not_confirmed_by_an_import_with_other_settings`.

**Cost.** None.
