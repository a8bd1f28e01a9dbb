# Bug 314: withdrawals that were missed, and hosts that were skipped

Earlier reviews of real feeds recorded these cases. Three are fixed:

- Contradictory rows always unlisted their entry, because import read no times. A listing row now wins if a column such as `timestamp` or `updated`
  shows that it is newer. Without such a column, or with a UTC offset other than zero, the withdrawal still wins and is reported.
- An unknown column was examined only as one short value. A clause such as `False positive`, or embedded JSON with such a member, now makes
  the row ambiguous too. The cost: a table with one in its first 1,000 rows is refused until it has a `row_filter`.
- A name that holds its address, such as `ec2-192-0-2-1.compute-1.amazonaws.com`, no longer counts as a public suffix. Other single hosts below wildcard rules still do.

Three remain, each with a `known_issue_314` test:

- An exception below a listed host needs negative records. Released clients take every record as a listing.
- A wildcard below six labels or four directories needs expressions that no released client looks up.
- A withdrawal whose column and value are both unknown words cannot be told from any other text.

No format change was attempted for the first two. All tests are in `tests/import/meanings.rs` of `blindlist-feed`.
