# Bug 1221: the category `whitelisted (no)` unlisted its row

**Found by.** An independent tester of the fixes of bugs 1141 to 1146.

**How it showed.** Rows with `whitelisted (no)` or `false positive (not accepted)` were unlisted, and the feed had no fault.

**Cause.** The fixes of [bug 1141](bug-1141-parenthesized-remark-unlists-row.md) and [bug 1145](bug-1145-negated-remark-cancels-no-row.md) accepted every remark without a threat word.

**Fix.** No list of denials is complete, so only a reference makes the withdrawal certain ([bug 1220](bug-1220-removal-with-remark-is-listed.md)).
A row that `row_filter` rejects cannot refuse the table. It cancels other rows unless its remark [denies the withdrawal](bug-1400-reasoned-withdrawal-cancels-no-row.md).

**Tests.** The scenario `denied_withdrawal_unlists_row`, and `withdrawal_with_a_remark_is_certain_only_with_a_reference`.

**Cost.** That of bug 1220.
