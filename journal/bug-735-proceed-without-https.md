# Bug 735: "Proceed" could not open a listed site without HTTPS

**Found by** an independent tester of the connectors.

**Symptom.** It ended at `ERR_CONNECTION_REFUSED`.

**Cause.** The warning stored the URL that Chromium had upgraded to HTTPS.

**Fix.** It stores the URL with which the navigation started, and accepting an HTTP origin also accepts its upgrade.

**Tests.** `https_upgrade_breaks_proceed.py` in `scenarios/connectors/`.

**Cost.** None was measured.
