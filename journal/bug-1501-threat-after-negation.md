# Bug 1501: `cleared (no malware only phishing)` cancelled a listing

**Found by.** An independent tester of the fixes of bugs 1400 to 1443.

**How it showed.** Under a `row_filter`, four such rows unlisted their hosts without a fault.

**Cause.** The fix of [bug 1400](bug-1400-reasoned-withdrawal-cancels-no-row.md) let a negation cover the rest of its clause.

**Fix.** That of [bug 1522](bug-1522-threat-after-other-conjunction.md). A first form ended a negation at six conjunctions.

**Test.** The scenario `threat_after_negation_cancels_row`.

**Cost.** `no malware and phishing` cancels no listing.
