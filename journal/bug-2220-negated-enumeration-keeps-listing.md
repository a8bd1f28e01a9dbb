# Bug 2220: `no malware, phishing or spam` did not withdraw its entry

**Found by.** An independent tester of the attempted fix of [bug 2143](bug-2143-negation-of-other-threat-withdraws-row.md). No release had it.

**How it showed.** Under a `row_filter`, or in a `status` column after row 1,000, the host stayed listed without a fault. Without a filter, the feed was refused.

**Cause.** That attempt ended a negation at a comma or `and`, so the other threats of an enumeration counted as affirmed.

**Fix.** The attempt is undone.

**Test.** The scenario `negated_enumeration_keeps_listing`, with both triggers, and `negated_threat_withdraws_its_row`.

**Cost.** Bug 2143 is open.
