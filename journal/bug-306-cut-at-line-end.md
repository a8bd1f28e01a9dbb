# Bug 306: A file cut at a line end removed entries silently

**Found by** a review of the manual, and reproduced by an independent tester of the publisher.

**Symptoms.** Such a file removed 100 entries of a feed, 990 of 1,000 of a rolling window, and 601 of 3,000 through `publish`.

**Cause.** The guard judged by counts, and one new entry counted as proof that a file was no prefix. `publish` did not know how the previous files ended.

**Fix.** The state has the last six entries of each feed and of each file of the last `publish`. A file without them removes nothing until a later export confirms it, and `publish` refuses it if the list falls.

No rule can separate these cuts from edits, because both give the same bytes after the same history. Each is applied with a notice:

| The cut | Equals | Why it is applied |
|---|---|---|
| Loses at most five entries | The withdrawal of the last lines | That is how a person removes a false positive, and the next download repairs a cut |
| Leaves a window, or a list of `publish`, within five of its size | Expiry of the oldest entries | Every file would be held |
| Has only new entries, and about as many as before | A feed that replaces its entries | OpenPhish does that |
| Occurs twice at the same size, in different exports | A real fall | Withdrawals would wait for a person |
| Is in a list of `publish` with up to 100 entries | Any edit | Such lists are typed |
| Is four fifths new, and over a tenth of a window whose exports keep under a tenth on average | A smaller export | A whole file would remove nearly the same entries |

The real histories of [list-guard.md](list-guard.md) were replayed without `feeds accept`. Each cell has the files after which the list differs from the file, and the longest run:

| Feed | Files | No setting, before | Now | `rolling_window`, before | First fix | Now |
|---|---|---|---|---|---|---|
| ThreatFox, daily CSV | 80 | 74, 39 | 77, 67 | 1, 1 | 12, 3 | 2, 1 |
| ThreatFox addresses | 600 | 4, 1 | 3, 1 | 3, 1 | 3, 1 | 3, 1 |
| OpenPhish | 12,237 | 2,561, 2,561 | 2,959, 2,561 | 0 | 11, 2 | 10, 1 |

The list lacks entries of 1, 3 and 0 files; every other difference is a delayed withdrawal. The first fix failed the manual test `history_of_a_rolling_feed_needs_no_person`,
which allows a run of one. It passes again, after two changes:

- A moving average of the entries that exports keep, and not the last file alone, shows whether a window replaces its entries.
- A file that only withdraws entries also confirms a held one.

`cut_in_the_history_of_a_rolling_feed_is_held_or_reported` counts the other error. It cuts every file of a `rolling_window` at three line ends:

| Feed | Cuts | First fix: cuts that lose entries | Entries | Without a notice | Now: cuts | Entries | Without a notice |
|---|---|---|---|---|---|---|---|
| ThreatFox, daily CSV | 240 | 175 | 3,458 | 3 | 211 | 4,565 | 0 |
| OpenPhish | 36,711 | 738 | 40,415 | 0 | 673 | 36,260 | 0 |

So a cut of ThreatFox is applied more often. It loses 22 entries on average until the next download, while each of the ten holds that are gone kept 559 to 7,095 withdrawn ones listed.
The limits were chosen on these two histories. With an average of 15% and half of the entries shared, 967 cuts of OpenPhish lost entries.

Holding a window's fall for one file cannot be avoided. OpenPhish went from 300 entries to 133 new ones and the first 104 old ones. Those are exactly the bytes of its usual
export of 300, cut after line 237, so a rule that applies one applies the other. `ambiguous_files.rs` has this hold and the cuts of the first table as `known_issue_306` tests.

**Tests.** `cut_at_any_line_end_is_held_or_reported` and two scenarios. Cases of `publications.rs` and `watched_feeds.rs` that expected such cuts to pass now expect the hold.

**Cost.** A feed whose oldest entries expire needs `rolling_window`, or every second file is held. `publish` of such a feed needs `--allow-shrink` when the list falls by over five. Each changed feed costs one more pass over the state.
