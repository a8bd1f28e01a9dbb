# Bug 941: a verdict deleted an unlisted file with the name of a listed download

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The user removed a listed `report.txt` before its verdict and downloaded an unlisted one. The verdict deleted that.

**Cause.** `downloads.removeFile` unlinks the stored path, whatever file has it.

**Fix.** The file stays if a download with the same path has completed later. The API cannot tell that another program has replaced it.

**Test.** The scenario `reused_file_name_is_deleted`.

**Cost.** None.
