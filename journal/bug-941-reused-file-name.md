# Bug 941: a verdict deleted an unlisted file with the name of a listed download

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The user removed a listed `report.txt` before its verdict and downloaded an unlisted one. The verdict deleted that.

**Cause.** `downloads.removeFile` unlinks the stored path, whatever file has it.

**Fix.** The file stays if a download with the same path has completed later. An extension cannot read a file's metadata, so before each deletion it also asks its native messaging host.
The file stays unless it has the download's size and was last modified during the download. This needs no stored state, and so also holds after a restart. A host of an earlier release gives no answer, and the file is then deleted as before.

Holding the download in `onDeterminingFilename` was rejected: after a refusal the file must be released, and a later verdict has the same problem.

**Test.** The scenarios `reused_file_name_is_deleted` and `replaced_file_is_deleted`, whose file has the download's size, and `file_is_replaced_unless_its_size_and_time_match`.

**Cost.** One process per deletion. A listed file that was edited or touched stays. Network and FUSE file systems can have another clock, so only the size is compared there, which no test covers.
The comparison and the deletion are two steps, some milliseconds apart.
