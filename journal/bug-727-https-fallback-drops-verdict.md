# Bug 727: A listed URL that redirected to a site without HTTPS gave no warning

**Found by** an independent tester of the connectors.

**Symptom.** The landing page stayed, and the toolbar said "Not listed".

**Cause.** Chromium tries a hop with HTTPS first. Its fallback has a new request ID, which counted as a new navigation of the user. No test showed it, because Chromium does not upgrade `.test` hosts.

**Fix.** `onBeforeNavigate` delimits navigations, and one [ends only earlier checks](bug-203-page-cancels-warning.md).

**Tests.** `https_upgrade_drops_verdict.py` in `scenarios/connectors/`.

**Cost.** None was measured.
