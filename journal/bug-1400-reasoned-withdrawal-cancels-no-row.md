# Bug 1400: `false positive (not phishing)` cancelled no listing

**Found by.** An independent tester of the fixes of the list and of the move to a new generation.

**How it showed.** Under a `row_filter` the entry stayed listed without a fault, also with `(no evidence)` or `(VT 0/90)`. Without a filter the table was refused.

**Cause.** The fix of [bug 1221](bug-1221-denied-withdrawal-unlists-row.md) took every negation, threat word and 0 in a remark for a denial.

**Fix.** A remark that only negates a threat makes the withdrawal certain. In a row that the filter rejects, a negated threat or lack of evidence is a reason,
and 0 denies only as the first clause or as the value of a flag.

**Test.** `withdrawal_whose_remark_only_negates_a_threat_is_certain`, and further cases of `withdrawal_with_a_remark_is_certain_only_with_a_reference`.

**Cost.** Under a filter, a row with another negation, such as `false positive (no such page)`, still cancels no other one.
