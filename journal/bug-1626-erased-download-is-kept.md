# Bug 1626: a listed file stays if the user removes it from the list of downloads before the verdict

**Found by.** An independent tester of the extension.

**How it shows.** After "Delete from history" for a complete download, the warning appears and the file stays.

**Cause.** `chrome.downloads.removeFile` is an extension's only way to delete a file, and it needs the entry in that list.

**Failed attempt.** An empty download with `conflictAction: "overwrite"` and then `removeFile` does delete a file without an entry. But `chrome.downloads.download` rejects an absolute path, and no API names the directory of a relative one.
In a trial it deleted an unrelated file of that name, as it would for any listed file that the user has saved elsewhere. It was dropped.

**Open.** The native messaging host could delete the file, given its stored path, size and times. That lets the extension delete the user's files outside the browser's control, and is untried.

**Test.** The scenario `erased_download_is_kept` is expected to fail.
