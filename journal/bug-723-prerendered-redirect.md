# Bug 723: A prerendered link that redirected was not checked

**Found by** an independent tester of the connectors.

**Symptom.** The landing page opened, and the toolbar said "Not listed".

**Cause.** Prerender requests were ignored, and the commit named only the final URL.

**Fix.** Their hops are recorded, and checked when the page is activated.

**Tests.** `prerendered_redirect_unchecked.py` in `scenarios/connectors/`.

**Cost.** None was measured.
