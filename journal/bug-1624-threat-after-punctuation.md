# Bug 1624: `cleared (not malware -- phishing)` cancelled a listing

**Found by.** An independent tester of the latest fixes.

**How it showed.** Under a `row_filter`, five rows with `--`, an arrow or `!` before the real threat unlisted their hosts without a fault.

**Cause.** The fix of bug 1522 named the characters that end a clause, and a negation continued across all others.

**Fix.** The characters that join words are named instead, and all others end a clause.

[Bug 1903](bug-1903-space-in-remark-keeps-listing.md) has narrowed that to a list of separators.

**Tests.** The scenario `threat_after_double_hyphen_cancels_row`, and further cases of `withdrawal_with_a_remark_is_certain_only_with_a_reference`.

**Cost.** None.
