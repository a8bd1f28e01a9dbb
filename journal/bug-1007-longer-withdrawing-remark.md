# Bug 1007: `URL,phishing,false positive (ticket 7)` listed the URL

**Found by.** An independent tester of the fixes of the list.

**How it showed.** That line of a plain list listed the page, without a report. So did `status: false positive` and `removed 2026-01-01`.

**Cause.** The fix of [bug 886](bug-886-withdrawing-remark.md) split the remark only at the line's delimiter, and compared whole columns with the vocabulary.

**Fix.** No word of the remark, and no two adjacent words, may withdraw the URL.

Tables had the same mistake. A withdrawing clause in a `category` or `type` now [refuses the table](bug-1082-ambiguous-clause-unlists-row.md), and a withdrawal with a date counts as such a clause, also in an unknown column.

**Tests.** The scenario `longer_withdrawing_remark_lists_url`, `category_with_a_withdrawing_clause_needs_a_row_filter`, and further cases of `page_with_a_threat_label_is_listed`.

**Cost.** A line with such a word in another sense, as in `URL,phishing,Safe Bank`, is reported and does not list its page. A table with `removed 2026-01-01` in an unknown column needs a `row_filter`. Publishers parse every feed again once.
