# Bug 728: A listed download stayed on disk after an upgrade to HTTPS

**Found by** an independent tester of the connectors.

**Symptom.** The warning opened, but the file of an `http://` URL stayed.

**Cause.** The request had the upgraded URL, and the download the original one.

**Fix.** URLs are compared without that difference.

**Tests.** `https_upgrade_keeps_download.py` in `scenarios/connectors/`.

**Cost.** None was measured.
