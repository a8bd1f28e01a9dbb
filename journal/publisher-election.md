# The election of a publisher

## Problem

A stress test of profile `fleet` found four faults that stopped the service until a person acted.

| Fault | Before | Now (5 s tick, freshness bound of 40 s, Zen 5) |
|---|---|---|
| The publisher's host dies | No version, and no prefilter for new clients | A version after 7.0 s |
| One store is dead and another restarts, beside a standby ([508](bug-508-dead-store-beside-standby.md)) | Every check refused after the bound | A version after 0.6 s, also with one standby dead |
| The operators' link is cut during a version | Every check refused after the bound, in 5 of 8 cuts | A version after 0.9 s, and further ones during the cut |
| The publisher's disk stalls | No version, while it reported ready | One version waits 10 s; `disk_stalled` after 30 s |

The first two are one problem. A restarted store may have an old disk, so it votes only once it knows everything that it may have promised. With its
second peer dead, only the leader can tell it, and a leader may have been deposed without knowing it.

## Options for the election

| Option | Result |
|---|---|
| A majority of publishers with durable promises, over new links among them | Two publishers could not fail over at all. A publisher's disk is a cache that may be old, empty or stalled, so it needs a recovery rule anyway |
| Any publisher may lead, and a restarted store must hear all of them | The simplest. But the loss of a zone takes a store and a publisher, and one more restart is then the outage of 508 |
| The leader names its possible successors in a saved version | Survives the most, but needs a manifest field, and waits for one particular host after some orders of failures. Not built |
| Volatile promises among publishers, and then the fence | On paper it loses a version: an elector restarts and forgets before any store has the epoch. The repair needs a third round |
| **The stores count the electors** | Built. No new link and no new durable state |

A publisher reports the highest epoch that its process knows. A store reports which publisher processes know its promise, and a candidate leads only if both
stores of a quorum name the same `ceil(n/2)` processes. A restarted store accepts a leader if `floor(n/2)+1` publishers know nothing higher. Only the correct
operator's counts matter, so a malicious one gains nothing by lying. A restarted publisher counts once it has heard a quorum of voters, which shares a store with the electing quorum.

**Wrong guess.** I first let each store report one bit, "endorsed". An elector can then endorse at one store, restart, confirm the old leader, and endorse at the other.
That is the defect `AnyProcessElects`.

**Timeouts only choose the candidate.** Nobody draws an epoch while an operator lacks two voters, since that would depose the one leader from which the restarted store can recover.

**Commands.** The publisher's API is a local socket, so a command cannot be redirected to another host. A standby answers queries and dry runs, and takes over
for a write. The first version let it take over whenever the stores reported no leader, and two busy writers then deposed each other for ever: the reports are
silent for a tick after each new epoch. A write now waits for the new leader's first version, or 5 s.

**Feeds.** A standby runs for months, so "changed since the process started" would admit any old copy that arrived meanwhile. The watcher now compares each file's
change time with the start of the term.

## Files that precede a term

[The last importer](feeds-after-takeover.md#the-last-importer) has replaced the design of this section.

That comparison alone lost a file that was delivered after the leader's last poll: it stayed `outdated` until its next change.

| Option | Result |
|---|---|
| Admit a file that changed after the last import | Admits an old copy with a new time (`elected_standby_ignores_old_copy`), and compares the clocks of two hosts |
| Admit what this process saw change | A rolling restart elects a new process |
| Replicate the time of each poll | A version for each poll, and still two clocks |
| Compare parsed entries | Each standby parses every file, and other settings make an old copy look new |
| **Keep the order in which the host got each file's bytes** | Built. The import's stamp has 17 more bytes, and each publisher hashes each changed file |

A host that had the imported bytes, and then others for the first time, has seen what the leader would have applied. The rule refuses when in doubt: the host was down while two files arrived, two arrived within 2 s,
the hosts get different bytes, or the delivery is a revert. It cannot detect an old copy that the host never had and that replaces the current file with a new time; a leader applies that too.

**A revert that a host has missed.** After the imports `A, B, A`, a host that still had `B` took it for the successor of `A`, and so listed again what the revert had removed. The stamp of a revert now also has the digest
of the newest contents on the importer's host, and a file must follow both. A host that never had those contents cannot place any file, and reports it as `outdated`.
An importer whose own host never had `B`, or whose history is lost, cannot know that `A` is a revert.

## Mixed counts

A publisher with `publisher_count = 2` was elected alone by stores with 3, which accept the other two as confirmers. Reports now carry the count, and both rules need it equal.
The maximum of the counts is not enough: stores with 3 elect a publisher with 1, which then confirms itself to a store that restarts with 1. Equality holds for one change in any order.
A leader that stays deposed and cut off through a change and its reversal is not covered, since no node that the restarted store hears has ever seen the other count. [The model confirms that](restart-waits.md#the-two-cases-without-an-argument).

## The model

`replica/agreement/model/election.rs` runs the production rules with a stale leader, an old disk, a malicious operator and one restart of any publisher. It has 384,023
states for two publishers and 1,399,067 for three. The run of bug 508 is a directed test: it stops at the store's recovery, and saves two versions with `LeaderSuffices`. Each of six
removed rules has a counterexample. The first two versions of the model did not finish (5.4 million states for two publishers); the reductions are in its header.
It has two epochs and one version number. The rules were written beside it, and landed after it passed.

## The relay

Votes are not signed, and need not be. Agreement rests on an operator's own quorum; the other operator's progress only keeps a store from starting an expiry that
no certificate follows. So the leader reports two bytes, how far each operator is, and a store uses the other operator's. The leader already formed certificates and served them.

## The stalled disk

A timeout around each write would need a thread per stuck call, and could not be simulated. The cache now writes in the background. While the disk keeps up, a
version still waits for it, because P3 may rest on the publisher's copy. A stalled *read* blocks the table's jobs, so that leader lets a standby take over.

## What remains

- A dead store and a restarted one still wait for a leader that was established before the restart, and for its confirmers: both of two publishers, or two of three.
- One of three publishers keeps leading, but cannot be elected after its restart.
- Feeds with a `url` are downloaded into the data directory. While the leader's disk stalls they, and then all watched feeds, are not imported. A write at another publisher moves the leadership.
- Each standby costs a table, and six padded lanes: 42 MB/s at 16 million records.
- The takeover was not timed at 16 million records, at the 30 s tick, or at 85% load.

## Changed tests

| Test | Change and reason |
|---|---|
| `known_13_dead_store_beside_standby` | Deleted. `versions_continue_after_fault --fault=store_restart` has its steps, under load and with a dead standby |
| `one_dead_store_and_one_restart_stop_lookups_only_with_a_standby_publisher` | Now `…_stop_no_lookup_and_no_version`, with no refusal for 1 to 3 publishers |
| `old_and_new_publisher_each_reach_one_operator`, `fenced_publisher_cannot_save_…`, `publishers_that_start_together_…`, `publisher_that_started_during_a_partition_…`, `two_publishers_that_each_reach_one_operator_…`, the scenario `earlier_publisher_fences_standby` | They expected the loser to exit. They now expect one leader, or the loser's `Interrupted` |
| `later_of_two_publishers_that_started_during_an_outage_leads` | Now `one_of_two_…`: the order of starts no longer counts |
| `only_a_standby_of_a_leading_publisher_is_skipped` | Now `every_publisher_restarts_and_a_silent_one_only_while_another_leads` |
| `single_restarts_keep_a_quorum_while_a_successor_stays_staged`, `receipt_from_before_a_wipe_…` of the whole-system tests, the scenario `late_survivor_stops_restore` | Their partitions also cut the relay, which would otherwise finish the version |
| `versions_of_a_revoked_publisher_key_expire_…` | One publisher, because a standby would issue a successor |
| `clock_that_stops_in_suspend_violates_freshness` | Tries two times of suspension. Between the requests to the two members, the traffic checker finds the planted bug first |
| `standby_with_an_empty_disk_…`, the harness of `scenarios/publisher` | Stop the standby that `cluster up` now starts. `elected_standby_ignores_old_copy` has a running one |
| The other harnesses that use `fleet`, and `lookup_path` | Ask for one publisher, the topology that they had |
| The simulator | Runs every publisher, and submits to the leaders. `SecondPublisher` is now `Takeover`; half of its draws are faults of the leader or cuts between the operators |
| `new_leader_imports_a_file_only_once_it_changes_…` | Renamed to `new_publisher_…`: it has an empty data directory. Each publisher of that harness now has its own |
| The alert `PublisherChanged`, and the exemptions for stopped standbys | Deleted with their test. A stopped standby is `ProcessDown`, and `NoLeader` is new |
