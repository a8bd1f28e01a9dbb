# Bug 1522: `cleared (no malware except phishing)` cancelled a listing

**Found by.** An independent tester of the fixes of bugs 1342 and 1460 to 1504.

**How it showed.** Under a `row_filter`, five such rows unlisted their hosts without a fault.

**Cause.** The first fix of [bug 1501](bug-1501-threat-after-negation.md) knew only six conjunctions.

**Fix.** A negation covers a threat only directly, or through `longer`, `of`, `or` or another threat. Any other threat denies the withdrawal. A dash ends a clause.

**Test.** The scenario `threat_after_other_conjunction_cancels_row`.

**Cost.** `no longer hosting phishing` cancels no listing under a `row_filter`.
