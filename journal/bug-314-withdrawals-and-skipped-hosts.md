# Bug 314: withdrawals that were missed, and hosts that were skipped

Earlier reviews of real feeds recorded these cases. Three are fixed:

- Contradictory rows always unlisted their entry, because import read no times. A listing row now wins if a column such as `timestamp` or `updated`
  shows that it is newer. Without such a column, or with a UTC offset other than zero, the withdrawal still wins and is reported.
- An unknown column was examined only as one short value. A clause such as `False positive`, or embedded JSON with such a member, now makes
  the row ambiguous too. The cost: a table with one in its first 1,000 rows is refused until it has a `row_filter`.
- A name that holds its address, such as `ec2-192-0-2-1.compute-1.amazonaws.com`, no longer counts as a public suffix. Other single hosts below wildcard rules still do.

Three remain, each with a `known_issue_314` test:

- An exception below a listed host. The host's unnamed pages share only the expression `host/`, which the excepted page has too, and released clients take every
  record as a listing. So no table gives both answers. Skipping the host instead would let one exception unlist all its pages.
- A wildcard below six labels or four directories. A client looks up a URL's exact host and its last five labels, so the subdomains share no expression that their siblings
  lack; the same holds for paths. Every table therefore lists too little or too much. Import lists the exact name, and reports the rest.
- A withdrawal whose column and value are both unknown words. An attempt refused every table with an unknown column of two to eight unknown words. It caught
  `Betrug` and `Fehlalarm`, but also the sample `csv-type-indicator.csv`, whose `AppA` and `AppB` must import. Only the meaning of the words separates the two, so it was undone.
  No rule without a dictionary can: exchanging two unknown words turns a file that withdraws one row into a file that withdraws the other, and leaves its structure as it is.

The first two were also attempted in the importer, and undone. An exception that cancels its host left no entry of `||a.test^` and `@@||a.test/page`, so every other page was unlisted.
Listing the five-label parent of `*.a.b.c.d.e.test` covered its subdomains, but also every sibling of that name, without a report.
They need a new kind of record or expression in every client. All tests are in `tests/import/meanings.rs` of `blindlist-feed`.

**Closed.** [The design's entry](declared-columns.md#entries-that-match-less-than-they-name-bug-314) has what became of the open part, and its present tests.
