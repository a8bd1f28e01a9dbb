# Declared files, and the text of entries

## Problem

The guard of watched files had grown to about 25 interacting rules: a history of 2,016 digests, the byte prefixes of 16 files, a moving average of turnover, confirmations by later files. Bugs 305, 306, 1083 and 1084
remained, and most fixes caused the next one. `allow HOST` had to parse the feeds' files again, because the state had only hashes (307, 2343), and it named 20 entries without saying so. No page of a listed host could be
unblocked. A rollback silently kept valid entries unlisted.

## Files

One rule now decides whether a file is complete, and an incomplete one applies after an hour without change. [feeds.md](../docs/feeds.md#watched-directory) states it.

| Question | Options | Choice |
|---|---|---|
| What must not change during `removal_delay`? | Each entry's absence, or the file's entries | At first the file's, so that a download that is cut at another offset each time removed nothing. So did a feed without final newlines that changed more often, and [each absence now has its time](independent-check-feeds.md#the-rest-by-a-second-reader). |
| Which import is "the last" for an older file? | Any, or the last complete one | The last complete one for a complete file. An interrupted download has a later time than the server's file. |
| Who is a new leader? | Each process, or each data directory | Each data directory, by a random ID in it. Otherwise a crash just after a daily download would delay that file by a day. |
| "Lacks at most five" of what? | The last complete file, or all of the feed's entries | All. It needs no mark on each entry, and only errs towards the delay. |

Three conditions of the old size guard stay, because scenarios lost entries or listed wrong ones without them: a few unknown entries in place of many (a JSON error response), a rolling window that falls below a tenth without its
last entry (it ends with a newline, and so is complete), and an incomplete file that has lost its withdrawals. I first dropped the second; `cut_feed_removes_entries.py` then lost 990 of 1,000 entries without a fault.

The model test found one flaw in its second case. A file with a new name counted as inherited only while another feed still named the previous publisher, so a restart of the new leader imported it. The refusal is now saved.

What the rules give up, all as the contract states it:

- `publish` applies a cut at a line end that stays within the size guard. It compared with the previous file's end before.
- A revert is applied, and so is an old copy with a new time on the same publisher. Gradual falls are not added up.
- A cut at a line end after the former last entry counts as complete. If the complete download then has an earlier time, it is `outdated`, with a fault, until the next file (the rest of 1083). A `url` avoids that.

## Text

| Option | Verdict |
|---|---|
| Only on the publisher's disk | Manual entries lose their text with the host. |
| Replicated and encrypted | Needs one more key, which every standby has and which outlasts the delegations. Its loss loses the text. |
| Replicated in the clear | Chosen. Operators could already read the allowlist and the details, and test any guessed URL. They can now read the list. Clients and workers do not keep it. |

The expression, the first time and three flags precede the unchanged value of format 2, so old values need no rewrite. The flags let a search skip the table. Existing entries get at most 8 KiB of text for each of the 4,096 shards in a version.

The lanes make the time to save proportional to the bytes. With the expression, a domain's state grew from 38 to 65 bytes. Its key is the SHA-256 of that expression, so a version now omits the key: 35 bytes.
Lazy application of the last operation's changes also saves the publisher three copies of each changed shard.

A bare hash can be below any host, so `allow HOST` fails while one is listed. Bug 307's entry rejected that because every published domain looked like one; now only real ones do. A synthetic list declares that it has only
domains, since their text would add 1 GB to each store in every benchmark.

## Exceptions and rollback

Exceptions are few, so they are in the catalog, and every operation derives their records again. A new entry that covers an allowlisted URL was held before; it is now listed beside the exception, so the order of the two
does not matter. It is still held if the URL's path has two readings, and the holds of earlier releases stay.

A rollback of one feed could set an override on each entry, as the full one does. An entry that a good feed also had would then return when that feed withdrew it. It replaces the feed's contents instead, and ignores its files until `feeds accept`.

Each audit event has its own key, so a version replicates only that. A feed's URL may hold a token, so only its digest is replicated.

## Measurements

AMD EPYC, family 26, 4 shared vCPUs at a load average of 100 to 450, dev profile. The times are upper bounds; the sizes do not depend on the load.

At 16 million entries of one feed (the example `measure_sources`, five rounds in two runs), `search` took 0.21 to 1.13 s in the publisher, and `allow` with its search 0.38 to 1.47 s, without the time to save its version.
The state has 1,045 MB instead of 608, and the first import replicates 565 MB of it instead of 608. Planning that import took 32 and 34 s.

300,000 additions of 45-byte URLs with 20-byte details to 100,000 records, profile `fleet` with a 5 s tick, alternately with the release build of 384b76a:

| | 384b76a | Now |
|---|---|---|
| `publish --update`: delta file | 32.7 MB | 35.0 MB (1.07 times) |
| Its time | 23.6, 18.1, 21.5 s | 21.8, 18.0, 17.9 s |
| A new feed: delta file | 33.9 MB | 40.7 MB (1.20 times) |
| Its time, by `feeds accept`, 6 s after the publication | 42.4, 52.0, 32.4 s | 40.1, 84.9, 26.7 s |

The feed's times vary with the load (343 in the worst run), and show no ratio. Nothing was timed end to end at 16 million entries. Each further byte of a URL is one more byte of the delta, so a feed
whose URLs average over about 50 bytes exceeds 1.25 times the bytes. So does a replacing `publish` of domains, which had no state: about 91 bytes an entry instead of 54, by calculation. Compressing delta files would remove most of that, and was not tried.

Release builds, alternately on 8 reserved vCPUs, with the commands of `experiments/import_time.sh`. The target is at most 1.25 times, and the worst pair has 1.18.

| Seconds | 384b76a | 48e4fabd |
|---|---|---|
| `publish --update` | 11.2, 9.3, 8.0 | 8.9, 8.8, 9.0 |
| A new feed | 11.9, 9.3, 8.7 | 9.9, 9.8, 10.3 |
| `allow` | 0.88, 0.60, 0.67 | 0.41, 0.41, 0.41 |

`measure_sources` again, in the dev profile with 8 threads at a load average above 50: `search` 0.21 to 0.64 s, and the planning of `allow` 0.26 to 0.99 s, in four rounds at 16 million entries.

## Deleted and changed tests

The new tests are in `crates/blindlist-sources/tests/sources`.

| Test or scenario | Reason | Replacement |
|---|---|---|
| `ambiguous_files.rs`: six `known_issue_305` and `_306` tests, and `complete_file_that_equals_a_cut_is_applied_with_a_notice` | These cases are the contract, and notices are gone | `removals_apply_at_once_only_from_a_complete_file_and_otherwise_after_the_delay`, `cut_at_a_line_end_removes_entries_only_if_it_lacks_at_most_five` |
| Its three tests of turnover and confirmation, `rolling_window_follows_any_size_but_a_prefix_of_its_contents` | No turnover is measured | `rolling_window_falls_below_a_tenth_only_with_its_last_entry` |
| `new_contents_truncated_at_a_line_end_...`, `grown_file_confirms_no_fall`, `second_good_file_confirms_a_changed_ending`, `feed_without_final_newlines_...`, the last step of `held_file_is_not_confirmed_...` | No file confirms another | `change_restarts_the_delay_...`, `removals_apply_at_once_...`, `setting_that_a_fault_names_ends_it` |
| `small_falls_are_held_...`, `cut_with_additions_is_refused_...`, `upgrade_keeps_the_trailer_...` with its fixture, `older_file_that_extends_the_published_one_...`, `file_that_is_older_than_a_held_one_...` | Their rules are gone | None |
| Two ignored tests on the history of a real feed | They measured the notices and the turnover rule | None |
| `known_feed_truncated_at_any_offset_...` | A cut of up to five entries with the trailer now equals an edit; a rolling window may be cut at a line end; a feed without a final newline needs a setting | The same with `_at_most_five_entries`, on the terminated samples without settings |
| `cut_at_any_line_end_is_held_or_reported` | No notices; a rolling window is complete | `cut_at_a_line_end_removes_...` |
| `complete_download_follows_interrupted_ones_at_any_offset`; the variant `--appended` of `complete_download_stays_outdated.py`; `confirmed_cut_outdates_download.py` (1083) | A cut at a line end can count as complete | `complete_download_follows_interrupted_ones_although_they_have_later_times`; the other variants |
| `old_copies_are_outdated_...`, one row | A revert is applied | The same test |
| `copy_of_a_removed_feed_...`, `older_or_missing_settings_are_outdated`, `standby_with_an_empty_disk_...` (changed) | The rule for a new leader, and replicated settings | `new_leader_imports_a_file_only_once_it_changes_...`, `published_settings_apply_...` |
| `old_copy_that_starts_with_the_held_file_...`, `upgrade_outdates_complete_download.py` (1084) | No recent files | `held_file_of_an_earlier_release_keeps_the_time_of_the_accepted_one` |
| `sample_edits_take_effect_without_a_setting_...` | The sample without final newlines needs `is_complete`, as it permits | `sample_edits_take_effect_without_a_person` |
| `replacement_is_refused_...` (rows), `rolling_window_may_shrink_unless_it_is_a_prefix`, `known_cut_publish_removes_entries.py`, `overlapping_file_hides_cut_publish.py` | `publish` has only the size guard | The rows at its limits; `rolling_window_may_shrink_unless_it_becomes_empty` |
| `narrower_entries.rs`, three searches in `feed_faults.rs`, `allow_searches_file_that_is_not_imported.py`, `allow_searches_two_partial_downloads.py` (2343) | `allow` reads no file and no tags | `search.rs` |
| `parent_of_an_allowlisted_url_is_held_...`; the refusal of a page in `decisions_of_a_person_...` | Exceptions | `exceptions.rs`; the refusal of a path with two readings |
| `entry_model.rs`, `operations.rs` (changed) | The models have the new rules, `feeds reset` works without feeds, and the first also checks the `overridden` counts | The same, and `file_model.rs` |
| `unterminated_feed_stays_truncated.py`, `unterminated_window_cut_removes_entries.py` (changed) | A last line waits for the delay | They set `removal_delay`, or accept the first file |
| `reset_without_feeds_removes_first_list.py` (changed) | `allow` no longer fails after a rollback | It reads the remedy from the fault |

## Times of publishing

Except in the third row, the times to save a version were measured without expressions in the state, which make its delta file about 1.1 to 1.2 times as large.

| Operation, on an AMD EPYC | Three runs | Command |
|---|---|---|
| Import 16 million domains, 6 threads | 4.2 to 4.7 s; 5.0 GB of memory | The example `import` of `blindlist-feed` |
| Save 300,000 additions to 15 million records in `fleet`, 32 vCPUs | 8.3 to 9.2 s; up to 20.4 s with the longest details | `experiments/publisher_latency.sh` |
| Import and save 300,000 URLs with 500,000 records in `fleet`, with a 5 s tick on 8 vCPUs | 8.8 to 9.0 s as an update, 9.8 to 10.3 s as a feed; then `allow` 0.4 s | `experiments/import_time.sh` |
| `search` and the planning of `allow HOST` at 16 million entries, dev profile on 4 busy vCPUs | 0.2 to 1.5 s | The example `measure_sources` of `blindlist-sources` |
| `allow`, just after another version | 2.3 to 6.0 s | The same |
| `allow` behind 300,000 additions to 500,000 records in `fleet`, on a busy machine | 6.8 to 14.0 s | `experiments/false_positive.py` |
| From `allow` until 99% of 300 agents answer `not_listed`, also behind those | 33 to 90 s | The same |
