# Bug 726: A listed download in a new tab gave no warning

**Found by** an independent tester of the connectors.

**Symptom.** Without a prefilter, the file disappeared without any notice.

**Cause.** The tab closes as its download starts, and the warning was sent to that tab.

**Fix.** A listed check that has a download opens a separate warning if its tab has closed.

**Tests.** `download_in_new_tab_has_no_warning.py` in `scenarios/connectors/`.

**Cost.** None was measured.
