# Bug 729: "Go back" on the neutral tab uncovered the listed page

**Found by** an independent tester of the connectors.

**Symptom.** While the previous page was slow to load, the listed one was in front, and the toolbar said "Not listed".

**Cause.** The cover and the checks ended when that navigation started.

**Fix.** "Go back" first replaces the page with a warning, which then opens the previous page.

**Tests.** `go_back_uncovers_listed_page.py` in `scenarios/connectors/`.

**Cost.** None was measured.
