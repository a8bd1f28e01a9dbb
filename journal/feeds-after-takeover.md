# Feeds after a takeover, and stalled disks

## A file that stayed `outdated`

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

It was already `catching_up`. Its test now also checks the health that the process reports. A standby whose `publisher_count` differs from the stores' is ready although it cannot be elected, because a change of the count restarts nodes one by one; it logs a warning.

## Tests

`tests/versions/feeds.rs` runs the production watcher, editor and request handler against simulated stores. Simulated time passes only while their thread waits for the publisher, so the runs are deterministic.

| Planted fault | Tests that failed |
|---|---|
| No standby takes over for a file, and no leader yields | All of `feeds.rs` but `no_publisher_takes_over_for_an_old_copy`, and `stalled_leaders_…` |
| A standby takes over without knowing the order | `no_publisher_takes_over_for_an_old_copy` |
| No minimum term | `stalled_leaders_…` |
| A load never counts as stalled | `worker_whose_disk_stalls_during_its_load_…` |

No test isolates the two new threads. No existing test was deleted or loosened. In `one_of_three_publishers_keeps_leading_…`, `== []` became `is_empty()`, for type inference.
