# One guard for the list, and one version for all waiting changes

## Problem

Shrinkage had two rules and truncation two more. Those of `publish` ran in the command, so dry runs, updates and `replay` bypassed them, and one record
replaced 1,000 with exit code 0. Those of the watcher held the removal of one of four entries, and most files of a rolling feed.

## Rules that were rejected

| Rule | Why not |
|---|---|
| Hold every unterminated new line | Three of the sample feeds have no final newline, as files from editors often do. Lists of up to 100 entries are exempt, unless the file may be a prefix of the saved list |
| Accept any unterminated line whose entry is listed | `\|\|a.example` of `\|\|a.example^` is the same entry, and the cut would remove all later ones. A feed therefore still keeps its last entry and whether it was terminated |
| A complete file passes at any size | `publish` of one JSON feed without `--update` would replace 16 million records. Completeness also says nothing about a mistaken rise |
| One limit of a fifth | A cut at a line end removes 4,000 of 20,000 entries. A file that may be a prefix may lose only 100 |
| A held line is confirmed when the file's digest changes | The test over all offsets found two cuts within one CSV field, which differ in the detail. The other lines must differ |
| A file that ends in the previous last entry is whole | A reordered export can be cut there. In a feed with final newlines that holds only if it adds nothing |
| A new encoding of the feed state | A publisher of 0.2.0 could not take over again. The layout stays, with two unused fields and one new key. Such a publisher reads details of over 32 bytes in the feed state as empty |

## Real histories

Files after which the list differs from the file, with no `feeds accept`, and the longest run of such files:
`BLINDLIST_FEED_HISTORY=DIR cargo test -p blindlist-sources -- --ignored --nocapture`, with one file per commit in `DIR`.

| Feed, and the GitHub repository that has its history | Files | No setting | `rolling_window` |
|---|---|---|---|
| abuse.ch ThreatFox, recent control servers as CSV, 337 to 5,633 lines (`navaneethkrishnan1-TW/threatfox-iocs`) | 91 | 80, 40 in a row | 1 |
| ThreatFox addresses, never with a final newline (`elliotwutingfeng/ThreatFox-IOC-IPs`, newest commits) | 600 | 3, 1 in a row | the same |
| OpenPhish (`openphish/public_feed`) | 12,237 | 2,561 in a row, after it went from 500 to 300 URLs | 0 |

## Waiting

Every command had a version of its own, and a query waited for the version that was being saved. Profile `small`, 1M of 2M records, release builds on
32 vCPUs, three alternating runs of `experiments/publisher_latency.sh`. The later build shared the machine with clusters of the other two profiles.

| Change | Measure | Before | After |
|---|---|---|---|
| Queries read the saved version through the staged one's row differences | `feeds which` behind 300,000 long records | 10.8-11.7 s | 0.02-0.06 s |
| Operations apply to a draft, so that all waiting ones share a version | The last of three `allow` behind them | 16.8-17.5 s | 12.0-12.7 s |
| A long detail is not repeated in the feed state | The same records from a feed, until saved | 25.6-27.0 s | 16.6-18.3 s |

The draft has a cost: 300 changes beside 16 million entries take 0.25-0.29 s to plan instead of 0.10-0.11 s.

The publisher's lane takes 10 s for such an update and 11.7 s for such a feed, and a file that was just written waits 2 s, so `fleet` at 15M records
took up to 20.4 s. At a load average of about 100, `fleet` with 1M records took 23.4 s. An `allow` still waits for the version in flight.

In `fleet` with 1M of 2M records, the second of two large updates took 97 s: each replaced the table, and workers have room for one replacement.
Tables of that size now take such an update as a patch. Smaller ones still wait up to four ticks between replacements.

The popular-site set is replicated whole, up to 32 MiB. An allowlisted URL therefore enters it only when its prefix collides, and that version is staged twice.

## Times until a version is saved

Three runs of `experiments/publisher_latency.sh` with all profiles at once on 32 vCPUs. `fleet` had 15M of 16M records
and a pool of one worker; the others 1M of 2M.

| Seconds | `small` | `reference` | `fleet` |
|---|---|---|---|
| 300,000 additions with 20-byte details, until saved | 5.4-9.0 | 5.6-5.9 | 8.3-9.2 |
| The same until workers serve them (one run, overloaded machine) | 16 | 29 | 35 |
| With 200-byte details, until saved | 13.7-14.4 | 13.6-16.0 | 16.7-19.8 |
| The same from a feed that was just written | 16.6-18.3 | 16.9-17.3 | 19.3-20.4 |
| `allow`, 3 s after any of them | 3.5-17.6 | 3.5-15.3 | 7.6-20.1 |
| `allow` just after another version | 1.1 | 0.8 | 2.3-6.0 |

## Two falls that passed

Rereading the manual's caveats found two ways in which a watched feed lost entries without a fault. Each is now a test.

| Files | Lost before | Rule now |
|---|---|---|
| 1,000, 810, 660, 540 and 440 entries within four hours | 560, and any number with more files | A fall below half of the day's peak is held. Release 0.2.0 had this rule with a fifth, and the single guard had dropped it. Its field in the feed state is in use again |
| 4,900 entries, then a file with 10 new ones that is cut at a line end | 800, until the next good file | The limit of 100 applied only to files that add nothing, but a feed with its newest entries first nearly always adds some. Such a fall now waits for a second, different file |

A feed whose oldest entries expire looks the same as the second case, so holding it for a person would keep removed entries listed. Waiting for one file
delays such removals by one download. A `rolling_window` is exempt from both rules, so a cut at a line end can still remove any part of it until the next file.
The real histories above were not replayed with these rules.
