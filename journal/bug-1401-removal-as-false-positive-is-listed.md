# Bug 1401: the category `removed: false positive` was listed

**Found by.** An independent tester of the fixes of the list and of the move to a new generation.

**How it showed.** Such a row was listed without a report or a fault, as were `clean: 0 detections` and `removed #7`.

**Cause.** The first word after the colon counted as the value of a flag, as in `whitelisted: false`. A reference could not follow `#`, `,` or `;`.

**Fix.** The whole text up to the next `,`, `;` or `}` must be that value. Those characters may start a reference.

**Test.** Further cases of `withdrawal_with_a_remark_is_certain_only_with_a_reference`.

**Cost.** A table with `whitelisted: false (checked)` or `benign: no evidence of phishing` needs a `row_filter`.
`phishing (removed)` stays listed, as `offline` does, since it may describe the site.
