# A restore is declared

**Problem.** The nodes inferred a restore from seed files, marker files and which stores had kept running, numbered its versions by the median of seven clocks, and decided from
their peers' certificates which of two histories had to go. Each fix added a rule, and two of them lost confirmed versions ([1880](bug-1880-intact-publisher-yields.md),
[2000](bug-2000-intact-stores-yield-to-old-disks.md)). Bugs 101, 104, 785, 1300, 1443, 1600, 2044 and 2206 stayed open, because in each the nodes that should yield and those
that must not hear the same reports.

**Decision.** All three roots sign a serial and a base version. [docs/versions.md](../docs/versions.md#histories) has the four rules. Evidence of a loss without that certificate only stops
publication, and removes nothing.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How a ballot names its history | Its first field, which held the deployment's ID, is the declaration's digest after a restore. Stored ballots stay valid, and two certificates with one serial are two histories | A serial field needs a second ballot format in state and seed files |
| How nodes learn the certificate | A frame of 270 bytes in every replication tick, and the file `next-history` from `init push` | The configuration alone does not reach a machine that returns with its old files. Inside the seed file, it would take gigabytes to the offline machines |
| How a node changes its history | In the running process, which waits for its jobs and loads the directory again | An exit, as before, would hit every empty disk after a restore, and a local cluster has no supervisor |
| What a returning disk keeps | Nothing: all earlier files move, and it refills | Keeping the base's ancestors saves a refill, but leaves the moved files without a snapshot, so that they cannot be exported |
| Signing one serial twice for one base | Refused | It looks idempotent, but a site from a backup would then repeat the numbers of the first restore |
| What stops publication | A verified certificate that contradicts the history, or the word of the operator's own frontend or worker | A peer's report alone: one false store could then stop every version (`false_claims_and_false_data_delay_no_version`) |
| The order of versions in clients | The number, with format 2 after format 1 | The epoch, as before: it makes a client adopt the list that follows an undeclared rollback |

Reports now carry the key of the saved version. Before, a restarted store whose newest version had the same number as its peers' but another digest counted as caught up.

A client or frontend recognizes a rollback by a repeated number, a wrong parent, or a lower number with a later epoch. The last needs epochs that never fall along a history. That
did not quite hold: a leader that a malicious operator fed with a later publisher's certificates could build on them, and a third publisher could complete that version. A false
alarm would refuse every check until a restore, so a publisher now builds on no higher epoch, and stores reject such a version.

## The model

`agreement/model/restores.rs` calls the real certificate, membership, order and vote functions. It treats the agreement on one number as one step, which `agreement/model.rs` checks. It was
written after those functions and their callers, before anything was merged, and found no error in them.

| Bounds | States |
|---|---|
| 4 versions, 2 restores, an old disk | 76,110 |
| 5 versions, a rollback of every disk, an old disk | 117,983 |
| 4 versions, a restore, a rollback, an old disk | 962,170 |

Operator B is malicious in all three. Each of ten removed rules has a counterexample, of 5 to 18 steps. The start without a silent store is not in the model. Nor is a base that
has no certificate yet, and there the scenario `seed_clock_repeats_restore_number` found an error: the stores refused to vote for it, because their workers knew higher numbers of the abandoned history.

The simulator ran the 300 new seeds from 900,000 without a failure. 29 of them had 70 restores, after which 73 faults returned abandoned disks.

## Cost and what remains

- **A rollback of every disk that nobody declares and nobody can see repeats numbers** (bug 104). The jump after each cold start used to hide that. It needs every frontend and worker, and the
  prefilter directory, to be rolled back too or to be absent for the first second. Clients that know a lost version refuse. One that returns when the numbers are two above its own takes the served list,
  and one that restarts then forgets the contradiction, since only its prefilter is stored.
- The same holds if the parties skip `init restore` and start again from a first seed file, or from the backup and certificate of an earlier restore. `init push` refuses only a backup without any certificate.
- A disk from before a restore *by an earlier release* no longer refills by itself. It stops publication until it is erased or a restore is declared.
- Five stores with the seed file still start after 30 s without the sixth. That rule assumes that none of them has voted and then returned to its seeded state.
- A store that starts while one of its frontends or workers is down votes 20 replication ticks later. The publisher used to wait as long after a cold start.
- The successor of a second `init seed` has a new number, but that seed's own version is number 1 again. It is never served.
- **Bug 117 stays.** Its open case is a worker directory that only releases without `owner` files have used. No new format can add a key to files that exist, and the first start of a later release writes `owner`.

## What remains of bug 104 is a limit

If every server returns to one old copy, each has the disk and the messages that it had when the copy was made, so nothing but a clock can make it choose another number. The clock was the
previous design, and lost confirmed versions. A random number would be unique and have no order, which is what the digest beside the number already is.

A client that knows no lost version has the inputs of a client of an intact deployment. One that was away until the served number is two above its own could fetch the manifests in between, but what it
asks for would show its last version, and so [mark it](bug-847-withheld-version-marks-device.md). It would gain only a refusal: no number repeats for it, and its answers are exact for the version that they name.
No test had that client. `client_that_is_away_until_the_numbers_have_passed_its_own_answers_from_the_served_list` now shows that nothing of the lost list answers.

## Tests that changed

In `tests/versions`, every restore now has a certificate, and nodes refill where they used to exit.

| Before | Now |
|---|---|
| `repeated_restores_*`, `stores_that_signed_a_lost_version_*`, `restore_continues_without_one_store_*`, `seed_file_or_empty_disk_refills_*` | Ported. The last also has seed files of the lost and of the new history |
| `cli`: `workers_frontends_and_the_agent_follow_stores_*` | Ported: `cluster restore` replaces the copying of the seed file |
| `numbers_jump_after_a_restart_*`, `clocks_of_one_operator_decide_no_jump_*`, the unit tests of `version_number.rs` | No jump and no clock exist: `numbers_stay_consecutive_*`, and `repeated_restores_*` with every clock wrong |
| `first_seed_file_counts_from_1_*`, `known_issue_104_*`, `second_generation_starts_above_*` | No marker exists: `first_seed_file_starts_a_deployment_and_is_the_base_of_its_restores`, for generations 1 and 2 |
| `node_with_an_abandoned_history_exits_*`, `abandoned_disk_from_before_pruned_jumps_*`, `known_issue_101_*` | `node_with_an_abandoned_history_keeps_its_files_*`, while no store vouches. Undeclared: `disk_with_lost_versions_stops_publication_*`, which also replaces `abandoned_history_that_shares_its_numbers_*` |
| `three_abandoned_disks_*`, `quorums_of_abandoned_disks_*`, `abandoned_quorums_and_publisher_*`, `intact_stores_keep_their_history_*`, two `known_issue_785_*` | The 21 cases of `old_disks_of_any_nodes_refill_*` |
| `known_issue_1600_*`, `known_issue_2044_*`, `known_issue_2206_*`, three `known_issue_1300_*`, three `known_issue_1443_*`, the other tests of `survivors.rs` | Pass, in `restores.rs` and `interrupted_restores.rs`. They demand the restored list, where either list used to do |
| `store_that_survives_a_restore_keeps_its_versions_*` | Later versions are no longer merged: `restore_of_intact_disks_keeps_*`, and the refusal of `init restore` in `tests/operations/restore.rs` |
| `completed_restore_and_seed_file_of_the_abandoned_history_*` | The scenario `seeded_stores_displace_intact_publisher`, which now demands recovery |
| `stores_from_before_pruned_jumps_*`, `store_and_standby_from_before_pruned_jumps_*`, `only_current_disk_*` | `rollbacks.rs`, with cold starts in place of jumps |
| `prefilter_directory_shows_the_lost_numbers_*` | `prefilter_directory_with_lost_versions_stops_publication_*` |
| `proposal_whose_number_a_jump_skips_is_removed` | Deleted: such a proposal moves with its history |
| `old_copies_of_every_disk_reuse_no_number` | Declares its restore |
| `six_old_disks_and_a_restored_publisher_lose_a_version_*` (simulation) | The frontends now prevent that loss: `*_refuse_until_the_restore_is_declared`. `old_disks_of_all_servers_lose_a_version_*` still shows that the checker finds one |
| `service_heals_when_the_stores_return_to_an_earlier_history`, `client_follows_a_restored_history_with_a_lower_epoch_*` (lookup path) | They demanded that an undeclared rollback is followed. The same cases now refuse it, and follow the declared restore: `frontends_refuse_*`, `client_refuses_*` |
| The client's `stale_mirror_undoes_no_restore_*` and `restored_version_answers_*` | The restored version has format 2, which orders it where the epoch did |
| `agreement/survivor/model.rs` | `agreement/model/restores.rs` |
| `epoch_orders_histories_that_share_their_numbers` | `format_2_replaces_a_lost_history_*` and `versions_after_an_undeclared_rollback_contradict_*` |
| `second_first_version_of_a_generation_*` (operations) | `second_first_version_continues_above_the_lost_versions_once_*` |

| Scenario | Change |
|---|---|
| `copied_disks_reuse_number` (783), `late_workers_reuse_number` (889) | Declare the restore. `--undeclared` demands a refusal with its cause first. The first has 5 rollbacks instead of as many as fit in 120 s |
| `interrupted_restore_splits_history` (1300, 1443), `old_disk_blocks_restore` (1600, was `disk_before_jump_blocks_restore`) | No longer expected to fail. An earlier restore replaces the cold start |
| `second_update_delays_late_workers` (1881), `late_workers_wait_for_large_update` | Renamed from `*_cold_start_jump`. The first is no longer expected to fail |
| `repeated_seed_clock_repeats_restore_number` (1801) | Deleted: `init seed` reads no clock for its number. `seed_clock_repeats_restore_number` stays, on generation 1 |
| `recreated_generation_reuses_numbers` (1640) | Deleted with the second generation. A replaced deployment has new roots, so no client takes both |
| All others that restore | Declare it. Those that restarted or erased nodes which had exited now demand that all nodes become ready without that |
| `upgrade_after_restore` | New: data that 384b76a has restored and cold-started, in generations 1 and 2 |

## Empty stores that reported ready

`seeded_stores_displace_intact_publisher.py` failed in 7 of 9 runs. Six stores whose seed files were of an abandoned history ignored them, agreed on version 0, and were ready
like those of a new deployment, half a second before the publisher refilled them. No version was lost. A store without a version is now `catching_up` once it knows of a restore.
