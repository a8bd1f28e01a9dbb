# Feeds after a takeover, and stalled disks

## The last importer

The order of a host's files (next section) still admitted an old copy. The source goes `A, B, A`, the importer misses `B`, and the successor's host misses the second `A`. Every host's state then equals that after `A, B`,
so no rule on contents can admit the one `B` and refuse the other. Times cannot either, unless the delivery preserves them, and a publisher cannot tell whether it does.

| Option | Result |
|---|---|
| A further digest in the stamp | The third patch, and the sequence above has no digest to record |
| Order the pairs of digest and modification time | Keeps the history, helps only deliveries that preserve times, and fails after `feeds accept` of an older file |
| Import nothing until the host has had the imported entries | Also refuses a late delivery, but a host that has skipped them would need a person |
| **Import a file only if it has arrived during the term, or if the last import is this publisher's own** | Built. It only ever compares files of one host |

The last importer stays responsible as a standby. It keeps its downloads running, and takes over when its file changes, until a leader imports the same entries or a file of its own term.
So a leader without `feed_directory`, or without one feed, lasts until the next change of that feed. A process does not take over for a file that it has polled as the leader, nor in its first poll after it was deposed.
That deleted the history file, the hashing of each file at each publisher, both digests of the stamp, and the replicated `inherited_files`. No release has had those.

**Cost.** If the importer's host is lost, a file that arrived in the five minutes after its last poll is `outdated`, with its alert, until the next delivery. The history imported that file. Feeds with a `url` lose nothing.

The search for other sequences found five, which the rule now covers:

| Sequence | Cause | Test |
|---|---|---|
| A successor removes a feed, and its earlier importer leads again with its copy | The stamp still named that importer | `takeover_model` |
| `chmod` of an inherited file | A new change time counted as a delivery | `takeover_model` |
| The share is mounted during the term | Only the names of the first listing could be inherited | `…_in_a_directory_that_is_mounted_during_its_term` |
| A download of an earlier term has a later time than an accepted one | Downloads were never inherited | `successor_ignores_its_download_of_an_earlier_term_…` |
| A standby's data directory is a copy of the leader's | Both had one `publisher-id`. It now includes the index | None |

**What remains.** An old copy that is delivered to the leader or the importer with a new time is an edit, as with one publisher. A successor's file counts as current if it yields the imported entries, although rows that the settings exclude may differ.
The state of an earlier release names no importer, so the upgrade requires current files on each standby. A file system's clock that is ahead extends the term backwards by that much.

**The model.** `takeover_model.rs` has three hosts with their own directories and knows no rule. It numbers the source's revisions, and checks that the list never returns to an older one, that a differing file has a fault, that the leadership settles,
and that the newest revision applies. The earlier code fails it, fails its directed run of `A, B, A`, and fails the tests of the mount and the download.
So does the new code without the remover's stamp, the rule for `chmod`, or the memory of polled files. The poll that a deposed leader skips has no test.
My first directed run passed on the earlier code too: `B` must arrive late, or its modification time refuses it.

| Changed test | Change and reason |
|---|---|
| `file_model` | Its copy of the history is gone, with the operation `PollStandby`. The remover of a feed becomes its importer |
| `successor_imports_the_files_that_arrived_after_…`, `standby_imports_the_file_that_a_successor_cannot_tell_…`, the scenario `takeover_imports_delivered_feed` | **Weaker, by the cost above.** They expect `outdated`, and the import at the importer's return or the next delivery |
| `successor_whose_host_has_missed_a_revert_…`, `standby_imports_the_feed_while_…_stalls` | For the same reason, the later file arrives during the term |
| `no_publisher_takes_over_for_an_old_copy` | Without the case of a lost history, in which the importer's own file was replaced by an old copy. That is an edit now, and was one whenever the history existed |
| `newest_delivery_is_listed_after_random_takeovers_…` | Two rounds of polls, since a deposed leader skips one |
| The harnesses of `tests/sources` and `tests/versions/feeds.rs` | `FileTiming::UNTIMED` removes their real timeouts. A term starts at a time of the file system's clock |

## A file that stayed `outdated`

The last importer has replaced this design.

[The order of a host's files](publisher-election.md#files-that-precede-a-term) lets a successor import a file only if its own host has had the imported one before it. Four cases remained:

| Case | Now |
|---|---|
| The successor's process was down while two files arrived, its data directory is new, or two arrived within 2 s | A standby that knows the order takes over |
| The delivery is a revert | The publisher that imported last takes over when it runs again, as it would have applied the revert |
| A standby lagged. Its poll then waits for the list, and it listed no files meanwhile | A thread of its own lists them |
| The importer's host is gone for good, and no other host has had the imported bytes, or the delivery is a revert | Still `outdated`, with its fault |

The last case is a limit. A host that has had the files `0, X`, where the leader imported `0, 2`, looks the same whether `X` is revision 1 or 3.
So is a removed feed that returns with its last bytes, since the history does not record absence.

| Option | Result |
|---|---|
| Replicate the digests of all imported files, and admit any other | Admits a revision that the leader skipped and a lagging host got late (`successor_ignores_old_copies_…`) |
| Trust a modification time that differs from the change time | Guesses how the file was copied |
| A standby takes over for any newer file that stays unimported | No new state, but each file that every publisher refuses would move the leadership, and a file on one standby alone would be listed |
| **The leader saves the digest of each file that it cannot place, and a standby with those bytes and the order takes over** | Built. No import rule changes, only who leads. Two hosts must have the file |

A standby takes over once for each set of digests, since two of them would otherwise depose each other during a long import. It looks at each poll, so the file can be one more publish interval late.

## The leader's disk

Downloads ran in the watcher's thread, on the data directory and without a timeout, and every version looked for the marker of a new list on that disk.
Now downloads have their own thread and the marker is removed once, so even a single publisher imports its watched files during a stall.

A leader whose data directory has stalled for 30 s, or whose feed directory gives no listing in 10 s, also tells the stores that it does not work, and leads until a standby takes over.
Making it ineligible, as for a stalled read, would leave a single publisher without an epoch. So it is a candidate after all healthy ones, and if elected it keeps the term for five minutes.
Without that minimum, publishers on one stalled share replace each other continually.

**A race that the new thread would have widened.** A download replaced its file before it recorded whether the response was whole. A concurrent poll could take a truncated file for a complete one.
The state now names the whole file by its identity. This was found by reading, and has no test.

## A worker's load

A timeout for the whole load would make a slow disk download a second table into memory. The worker therefore counts disk operations, as the publisher does, and downloads once none has finished for 30 s.
The table that is complete first stays. The slices that the stalled load has read stay in memory until the disk returns. A disk that stalls before the process has read its configuration and keys still stops its start.

## A lagging standby

It was already `catching_up`. Its test now also checks the health that the process reports. A standby whose `publisher_count` differs from the stores' cannot be elected, and reports `other_publisher_count`. A leader stays ready, since it keeps its epoch through a change of the count.

## Tests

`tests/versions/feeds.rs` runs the production watcher, editor and request handler against simulated stores. Simulated time passes only while their thread waits for the publisher, so the runs are deterministic.

| Planted fault | Tests that failed |
|---|---|
| No standby takes over for a file, and no leader yields | All of `feeds.rs` but `no_publisher_takes_over_for_an_old_copy`, and `stalled_leaders_…` |
| A standby takes over without knowing the order | `no_publisher_takes_over_for_an_old_copy` |
| No minimum term | `stalled_leaders_…` |
| A load never counts as stalled | `worker_whose_disk_stalls_during_its_load_…` |

No test isolates the two new threads. No existing test was deleted or loosened. In `one_of_three_publishers_keeps_leading_…`, `== []` became `is_empty()`, for type inference.
