# Bug 724: A suspected page in a popup window was not covered

**Found by** an independent tester of the connectors.

**Symptom.** The neutral tab opened in another window, and the user could select the popup and use its page.

**Cause.** A popup takes no second tab, and a change of window did not restore the cover.

**Fix.** The page's tab moves behind the cover, and afterwards into a popup of the same bounds. Only pausing the page left it on the screen.

**Tests.** `suspected_popup_not_covered.py` in `scenarios/connectors/`.

**Cost.** None was measured.
