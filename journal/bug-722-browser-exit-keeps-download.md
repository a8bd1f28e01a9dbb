# Bug 722: Closing the browser during a check left a listed download on disk

**Found by** an independent tester of the connectors.

**Symptom.** After a restart the file stayed without a warning, and a restored neutral tab waited for a check that no longer ran.

**Cause.** Unfinished checks were only in the service worker's memory.

**Fix.** The extension stores the URL and download IDs of a check until it has an answer, and checks again at its start. A neutral tab that the service worker does not know repeats its check. Nothing is stored for incognito windows.

**Tests.** `browser_exit_keeps_listed_download.py` in `scenarios/connectors/`.

**Cost.** The URL of such a download is in the browser's profile until the answer, beside the download history.
