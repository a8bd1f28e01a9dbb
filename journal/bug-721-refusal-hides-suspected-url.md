# Bug 721: Safe Browsing never reported a suspected URL that followed a refused one

**Found by** an independent tester of the connectors.

**Symptom.** Without links or during an outage, the request `[unlisted, listed]` got a 503 that named only the first URL and did not say `suspected`, so a caller opened the second.

**Cause.** The request ended at its first refusal, before the other URLs were submitted, and an error named one URL.

**Fix.** Every URL is submitted, and the error names all that are listed or suspected.

**Test.** `scenarios/agent/safe_browsing_refusal_hides_suspected_url.py`.

**Cost.** None was measured.
