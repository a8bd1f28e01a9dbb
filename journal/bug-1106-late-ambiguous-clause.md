# Bug 1106: an ambiguous category after the first 1,000 rows unlists its row

**Found by.** An independent tester of the fixes of bugs 1045 to 1085.

**How it showed.** Rows with `phishing; whitelisted: never` from row 1,101 on were skipped and reported, and the feed had no fault. a0def54 lists them.

**Cause.** The fix of [bug 1082](bug-1082-ambiguous-clause-unlists-row.md) refuses a table only by its first rows, as for every doubtful value.

**Open.** No fix has been tried. Undoing the fix of bug 1007 would list withdrawn rows again, without any report.

**Test.** The scenario `late_ambiguous_clause_unlists_row` is expected to fail.
