# Bug 941: a verdict deleted an unlisted file with the name of a listed download

**Found by.** An independent tester of the extension's fixes.

**How it showed.** The user removed a listed `report.txt` before its verdict and downloaded an unlisted one. The verdict deleted that.

**Cause.** `downloads.removeFile` unlinks the stored path, whatever file has it.

**Fix.** The file stays if a download with the same path has completed later.

**Open.** A file that another program has put at that path is still deleted. An extension cannot read a file's identity, size or time: `exists` only tells whether the path had a file at the browser's latest check.
Sparing every complete download would bring bug 205 back.

**Test.** The scenario `reused_file_name_is_deleted`. `replaced_file_is_deleted` is expected to fail.

**Cost.** None.
