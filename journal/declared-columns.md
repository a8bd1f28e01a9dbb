# Declared columns, exact entries and STIX

## Problem

The importer read remarks with a parser of negations and clauses, and ordered rows with a parser of dates. Bugs 1006, 1007, 1082, 1105, 1106, 1141, 1145, 1220, 1221, 1501, 1505, 1522,
1800, 1903, 2040, 2143, 2220 and 2222 are all in those two, and several are regressions of one another. Thirteen samples in the forms of public feeds also failed (`tests/cases/sources` of `blindlist-feed`).

## Decisions

**Values.** A status, category or type is one whole value of a fixed vocabulary, or a setting declares it, or the file is refused, in whichever row it is. Only case, spaces, `_` and `-` are ignored:
the old comparison dropped all punctuation, so `safe?` was `safe`. Roles come from names, presets and settings; the corrections from the values of the first 1,000 rows are gone.

**A row that `row_filter` rejects** was the source of eight of those bugs: it may be a withdrawal (`false positive (no longer hosted)`) or not (`cleared (not malware -- phishing)`).

| Option | Result |
|---|---|
| It never cancels another row | Keeps withdrawn entries listed (bugs 1105, 1145) |
| It always does | Unlists threats (bugs 1501, 1522) |
| Every value must be declared | A filter such as `status=new` could not exclude the rest |
| **Refuse only if another row lists the same entry** | Chosen. It matters only then. |

**Times.** `time_column` with `time_format` would keep a date parser, with its placeholders and zones. `conflict_winner` needs none: a log is in order, and the first or last row wins. Without the setting
a withdrawal wins as before, except in a table with a time column, where the old importer may have relisted the entry; that file is refused. The cost: a table that is not sorted by time must be sorted first.

**Two checks of unknown columns stay,** because they only refuse, and removing them would list withdrawn rows: a whole value such as `benign`, and a mix of true and false in the first rows.
Refusing every unknown text column would need a setting for 253 of 289 surveyed files, so those columns are reported as ignored.

**Fragments.** Skipping routes lost 201 real URLs, and listing their hosts is wrong on a shared one. The fragment of a host or directory is now part of the entry. One more expression is not enough for
"also matches before `?` or `/`", since a client cannot know where the entry ends: it adds the whole fragment, the part before `?`, and the first four segments. A checked URL's query does not hide
its fragment, because mail and advertising links add one. `#/` and `#!/` are the directory itself. `#email=user@mail.test` counts as a mail address, as it did.

**Exceptions.** A file's exception is returned only if an entry of that file covers it, no other file's does, and no `$important` rule does. In Adblock an exception also beats narrower rules; here a narrower entry wins, as it does against every exception.

**`||host/path^`** lists `path` and `path/`. Beyond three directories the second covers only itself, which is reported. A `*` within a path or query lists the literal URL and is reported.

**Wildcard suffixes.** The public suffix list cannot tell `name.eth.limo`, one site, from `eu-west-1.compute.amazonaws.com`, a region. Names under private wildcard rules are listed, except at ten providers whose label is a region.

**Prose as a table.** Counting every line above the header and every empty URL as unreadable would refuse a spreadsheet with a title and one row, and a mixed table of hashes and URLs. So only lines after the fourth count, and only short records.

**STIX.** The patterns that an entry can represent are a flat list of comparisons, so a tokenizer suffices. `revoked` cancels only other versions of the same `id`. A bundle whose indicators have all expired is
an empty list and no failed download; otherwise its last entries would stay for ever.

**Saved forms.** 23 samples were rewritten as editors and spreadsheets save them. One silent loss showed: a row whose first cell is `#N/A` or `#REF!` was a comment. That, and a no-break space in a value, are fixed.
STIX times with an offset, which the specification forbids, are skipped with their cause.

## Measurements

TweetFeed's real bundle of a month has 8,343 patterns for URLs, names and addresses; none is skipped, and they give 5,246 distinct entries. Before, the file was refused.

The example `import`, alternately with that of 384b76a, three runs each: `dev` profile, two CPUs of a busy AMD EPYC (family 26). The profile of the JSONL import is flat; memory grows by the entries' text.

| Input | Before | After | Peak memory |
|---|---|---|---|
| 2 million names | 2.0 to 2.4 s | 2.1 to 2.8 s | 650 MB, then 825 MB |
| 1 million JSONL lines | 1.3 to 2.0 s | 2.0 to 2.3 s | 355 MB, then 430 MB |
| 1 million CSV rows with a note | 2.0 to 2.1 s | 1.4 to 1.7 s | 350 MB, then 415 MB |

## Entries that match less than they name (bug 314)

A lookup has the expressions of Safe Browsing v4, so no record can cover the subdomains of a host of six labels, or the paths below four directories. The manual said that import reports such an entry.
It did so only for a literal `*`. These forms matched less **without a report**, and now have one:

| Form | Effect |
|---|---|
| `\|\|a.b.c.d.e.test^`, which in Adblock names the subdomains | They were not listed |
| `\|\|e.test/1/2/3/4/`, which is a prefix | The pages below it were not listed |
| An exception of that depth, in a rule, an `allowlist` or a row | What lies below it stayed blocked |

`wildcard_of_any_depth_matches_as_written_or_is_reported` replaces `known_issue_314_deep_wildcard`: for seven forms at eight depths, a line has a report exactly if it does not match as written.

| Option for the match itself | Why not |
|---|---|
| Every suffix and prefix as an expression | Without a prefilter each takes a slot, and the author of a URL chooses their number. Programs that hash their own expressions for the Safe Browsing API would still miss them |
| A higher limit | It moves the boundary, and leaves the published rules |
| A record that tells the client to look deeper | Possible for Blindlist's own clients. It needs a third record kind in the prefilter, the sources and `export`, and a second round of slots. Not built |
| Refusing the file | One line would hold back all other entries of a feed. Regular expressions and address ranges are reported too |

So the depth is a stated limit of the URL rules, which a further record kind could lift. A withdrawal in unknown words is a limit by nature: exchanging two such words turns a file that withdraws one row into one that
withdraws the other. The column is reported as ignored, and `withdrawal_filter` declares it.

## Still open

- `publish` of a STIX file is a snapshot. It warns with the time of the next expiry, but removes nothing then.

## Deleted and changed tests

Tests are in `crates/blindlist-feed/tests/import`. The scenarios needed no cluster; that a refused feed keeps its entries and has a fault is tested with the watcher.

| Deleted | Replacement |
|---|---|
| Scenarios `ambiguous_clause_unlists_row`, `denied_withdrawal_unlists_row`, `negated_enumeration_keeps_listing`, `negated_remark_cancels_no_row`, `negation_of_other_threat_withdraws_row`, `parenthesized_remark_unlists_row`, `punctuation_in_remark_keeps_listing`, `removal_with_remark_is_listed`, `space_in_remark_keeps_listing`, the four `threat_after_*`, `withdrawing_clause_cancels_no_row`. Tests `negated_threat_is_not_listed`, `negated_threat_withdraws_its_row`, `category_with_a_withdrawing_clause_*`, `withdrawal_with_a_remark_*`, `withdrawal_whose_remark_*`, `known_issue_2143_*` | `values::value_outside_the_vocabulary_refuses_*` (30 remarks, with and without filters) |
| Scenario `late_ambiguous_clause_unlists_row`, test `doubtful_clause_after_*` | `values::value_after_the_first_rows_*` |
| Scenario `negated_other_word_refuses_feed` | None: an unknown category now refuses its file by design |
| Tests `withdrawal_in_free_text_*`, `known_issue_314_withdrawal_in_unknown_words` | `values::free_text_has_no_effect_*`, and the `withdrawal_filter` cases in `settings.rs`. Free text no longer refuses a file. |
| Scenarios `bulk_import_unlists_relisted_entry`, `unordered_time_cancels_withdrawal`, `user_id_cancels_withdrawal`; the eight tests of times in `meanings.rs` | `values::contradiction_in_a_table_with_times_*`, `order_of_rows_spans_*` |
| Scenarios `known_url_with_column_listed_whole`, `longer_withdrawing_remark_lists_url`, `threat_type_label_leaves_url_unlisted`; `known_issue_308_host_with_a_slash_*` | `page_with_a_threat_label_is_listed`, `threat_type_of_another_source_is_a_label` |
| Scenario `fragment_url_lists_host`; `route_in_a_fragment_lists_no_host_*`, `route_without_a_leading_slash_*`, `known_issue_308_route_*` | `route_in_a_fragment_lists_only_that_page`, and two tests of `blindlist-url` |
| Scenarios `adblock_single_bar_exception`, `partly_defanged_url_is_not_listed`, `unclosed_directive_removes_rules` | The existing `exception_with_any_anchor_*`, `defanged_path_lists_both_readings`, `list_that_ends_inside_a_disabled_block_*` |
| `known_issue_314_exception_below_a_listed_host` | `exception_is_returned_if_*`, `allow_array_holds_exceptions` |

Changed because the behaviour changed: a label followed by words is reported and lists no page; an ambiguous row after the first 1,000, an unknown `threat_type` in JSONL, and an unknown value beside a
`!=` filter refuse the file; `ioc,type` with a threat word imports; a `subdomain` of one label is skipped; `DeleteDate` belongs to the preset; a rule for a path has two entries, and one with a fragment is listed;
the OpenPhish sample lists `wallet-sync.test/#/connect` and not its host. The tests of endings use `Ending`. `errors_name_the_file_and_the_line` of `blindlist-loadgen` expects the line in the form of a refusal.
