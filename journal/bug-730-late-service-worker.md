# Bug 730: A listed download stayed on disk if the service worker was late

**Found by** an independent tester of the connectors.

**Symptom.** After a pause of the extension's process for 4 s, the warning opened and the file stayed.

**Cause.** Downloads were searched from 2 s before the time at which the request was handled.

**Fix.** Downloads are [attached to their requests](bug-205-listed-download-stays.md) by URL, without a time.

**Tests.** `paused_extension_keeps_download.py` in `scenarios/connectors/`.

**Cost.** None was measured.
