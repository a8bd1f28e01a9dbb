# One deployment, and the upgrade to 0.3.0

**Problem.** Capacity and tick could change only with a second generation. Its publisher repeated every change in the next one, and marker files, tombstones and tokens
had to show that an export lacked none. 35 bug files came from that, 19 of them from an earlier fix, and bugs 1803, 2205 and 2342 still lost confirmed changes.

## Decisions

The alternatives were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| The move | Deleted: forwarding, export tokens, successor sites, key forwarding and retirement. A resize is one version. | A fifth pass of fixes. Each earlier one added a marker whose loss was the next bug. |
| A lost root | A new deployment from a plain export. All three roots are new, and the old publisher stops after the export. | Keeping the two other roots. One statement would again have to reach two deployments, which caused 29 of the 50 key bugs. |
| The names `g1` and `blindlist-g1@` | They stay, with `plan --generation`, as the number of a deployment on its hosts. | A name without a number. Every existing site, unit and data directory would need a second rule or a migration. |
| The upgrade | All parties stop, install and start. No file changes. | A rolling upgrade. Clients of 0.2.0 would misread exceptions, and both frame formats would have to stay. |
| Its test | Each earlier release deploys itself by its own runbook, from git history. | Committed data directories. They are cheaper, but their delegations expire, and they hold only what their author thought of. |

Nothing stops a publishing command between the export for a new deployment and the stop of the old publisher. The runbook says to stop those commands first.

Deleted as well, since only old programs needed them: the files `filter.snapshot` and `filter-N.delta`, the status reports of 0.2.0 in restart verdicts, and seed pushes to older hosts.

## Tests that changed

Those of keys are in [key-serials.md](key-serials.md).

| Deleted or changed | Reason | Replacement |
|---|---|---|
| `operations/generations.rs` (11 tests), `change_after_the_export_is_confirmed_only_once_both_generations_have_it`, and the scenarios `abandoned_export_seeds_generation`, `abandoned_site_hides_next_generation`, `accept_entry_skips_old_generation`, `allow_omits_entries_of_next_generation`, `early_export_skips_forwarding`, `export_before_refill_seeds_generation`, `export_ends_forwarding_to_later_generation`, `export_marks_unused_generation`, `export_umask_stops_forwarding`, `forwarded_accept_removes_feed`, `forwarded_rollback_relists_entries`, `forwarded_rollback_unlists_restored_entries`, `full_disk_hides_refill_from_export`, `link_target_accepts_old_export`, `linked_site_refuses_second_seed`, `lost_tombstone_lets_export_seed`, `next_generation_misses_published_entry`, `next_generation_outage_blocks_allow`, `next_generation_undoes_rollback`, `next_publisher_elsewhere_misses_changes`, `refused_feed_stops_forwarded_allow`, `repeated_allow_remove_ends_delete`, `repeated_rollback_splits_generations`, `replaced_publisher_host_lacks_next_site`, `replaced_publisher_host_skips_forwarding`, `returning_site_accepts_old_export`, `reused_export_seeds_generation`, `standby_forwards_to_unused_generation`, `stopped_publisher_admits_returning_export`, `unconfirmed_export_seeds_generation`, `undone_rollback_unlists_next_feed` | They test forwarding, or the evidence that an export has every forwarded change | `replacement.rs`: the new deployment has the list and the allowlist, and the old one confirms no change after the import |
| `agent_moves_to_a_larger_generation_without_a_gap`, and that phase of `manual/runbook` | No move exists | The tests of `resize` |
| `second_generation_needs_its_own_number_and_ports_and_a_whole_export` | Moved, with the same assertions | `new_deployment_needs_its_own_number_and_ports_and_a_whole_export` |
| `commands_refuse_unsafe_steps_and_the_next_generation_pins_the_newest_roots` | A new deployment has new roots | Its first half stays. `upgrade_sites.sh --second-generation` covers existing ones |
| `export_from_full_publisher_disk`, `generations_share_filter_directory`, `push_overwrites_running_generation`, `seed_mixes_export_and_feed_state`, `status_of_other_generation`, `truncated_export_seeds_generation` | They run "Replace the deployment" now. The first restarts its agent with the new file, and the second the old publisher | The same verdicts |
| `configure_breaks_nodes_of_0_2_0`, `cold_start_removes_legacy_deltas`, `manual/upgrade-from-0.1.0`, and the cases `small`, `reference`, `fleet` and `sites` of `manual/earlier-release` | Mixed releases no longer run. The manual checks are in CI now | `upgrade_sites.sh` and `upgrade_cluster_directory.sh` |
| `reports_of_release_0_2_0_permit_a_restart_unless_...`, `store_that_lacks_a_saved_version_is_not_part_of_a_quorum` | Their fixture was of 0.2.0, whose expired nodes stayed ready | `incomplete_report_or_lagging_store_permits_no_restart_that_depends_on_it`, on reports of running nodes |
| `old_delta_files_are_removed` | It counted the files for 0.2.0 | The same run asserts that the directory gets no mutable name but the pointer |
| Test functions that read `filter.snapshot`, in `versions/prefilter.rs`, `state_directory.rs` and the fuzz targets | The file is gone | They follow the pointer |
