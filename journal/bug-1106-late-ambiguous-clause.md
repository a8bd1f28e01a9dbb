# Bug 1106: an ambiguous category after the first 1,000 rows unlists its row

**Found by.** An independent tester of the fixes of bugs 1045 to 1085.

**How it showed.** Rows with `phishing; whitelisted: never` from row 1,101 on were skipped and reported, and the feed had no fault. a0def54 lists them.

**Cause.** The fix of [bug 1082](bug-1082-ambiguous-clause-unlists-row.md) refuses a table only by its first rows, as for every doubtful value.

**Fix.** A doubtful clause in free text refuses the table in any row, with the line and the `row_filter` that decides it. That covers categories and unknown columns,
and so every row that a0def54 lists and that later rules made doubtful.

Refusing every late doubt was rejected: a feed with one late unknown `status`, which every release skips and reports, would stop after the upgrade.

**Tests.** The scenario `late_ambiguous_clause_unlists_row`, and `doubtful_clause_after_the_first_thousand_rows_needs_a_row_filter`.

**Cost.** One such row stops a feed's changes, with a fault, until it has a `row_filter`. Publishers parse every feed again once.
