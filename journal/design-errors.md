# Design errors and the tests that exclude them

Each of these looks harmless and breaks a promise or a deadline.

| Error | Test |
|---|---|
| Whether a corrupted share fails verification depends on the queried row | `every_altered_byte_fails_for_every_kind_of_row` |
| Two keys have the same root seed, which reveals the row | `bias_check_detects_a_row_dependent_bit_and_a_repeated_seed`, `repeated_seed_violates_privacy` |
| A share reaches another client | `clients_with_the_same_lease_and_sequence_get_only_their_own_shares`, `share_never_reaches_the_client_that_took_over_the_lease` |
| A handshake reply displaces a fragment while the other member is down | `rekey_costs_no_slot_while_the_partner_is_down_or_cut_off` |
| The first worker to recover from a common stall gets every key | `stall_of_every_worker_at_once_costs_under_a_third_of_the_slots_in_it` |
| A worker's answer counts only if its whole batch arrives | `one_percent_loss_costs_under_one_percent_of_the_slots` |
| A client's batches at the two operators are half a tick apart | `long_tick_keeps_every_slot_on_time_while_the_operators_drift` |
| The send time shows that a busy CPU wakes the sender sooner | `send_time_does_not_follow_the_wake_up_latency` |
| A client that returns to a frontend gets a second session beside its old one | `client_that_returns_from_a_full_group_gets_one_response_in_each_tick` |
| A client takes its own pause for the silence of its frontends | `paused_client_keeps_its_sessions_and_sends_no_burst` |
| Two publishers each reach one operator with the same number | `old_and_new_publisher_each_reach_one_operator` |
| Stores that all restart wait for each other | `all_stores_restart_at_once_without_a_deadlock` |
| A store recovers from one peer, which is behind too | `one_peer_is_not_enough` |
| A receipt from before a wipe completes a certificate | `receipt_from_before_a_wipe_completes_no_certificate` |
| One dead store and one restart stop an operator | `one_dead_store_and_one_restart_do_not_stop_the_operator` |
| A store recovers on the word of the other operator alone | `other_operator_alone_does_not_complete_a_recovery` |
| A check stays on an older version, which marks its slots as real | `version_switch_restarts_only_checks_with_unsent_lookups`, `idle_and_busy_clients_send_the_same_fields_at_the_same_times` |
| A store waits for a certificate before it lets the previous version expire | `validity_runs_from_the_receipt_because_a_certificate_may_form_elsewhere` |
| The client's clock stops during suspend | `client_that_wakes_from_suspend_trusts_nothing_expired` |
| Deleting a record removes a prefix that another record shares | `shared_prefix_stays_until_its_last_record_is_removed` |

## Tests of further promises

| Further promise | Test |
|---|---|
| `m` workers per partition or pool, a frontend per group, a store per operator and the publisher may fail together | `every_tolerated_fault_at_once_causes_no_refusal` |
| Rolling restarts cause no refusal | `overlapping_rolling_restarts_during_updates_cause_no_refusal` |
| A worker that returns wrong data is named and left out | `worker_with_wrong_answers_is_named_and_costs_no_check` |
| A pool's worker may die, hang or have a flipped bit | `keys_of_a_killed_worker_go_to_others`, `keys_of_a_worker_whose_scan_hangs_go_to_others`, `worker_with_a_flipped_bit_is_left_out_within_a_minute_and_returns_when_healed` |
| A located slot survives packet loss and a failed member | `three_percent_loss_on_client_links_fails_under_one_slot_in_two_hundred`, `each_member_can_crash_and_return_without_a_failed_slot`, `member_that_is_cut_off_from_its_workers_costs_no_slot` |
| A client's stored prefilter gives no wrong answer, and no check causes a download | `damaged_old_or_foreign_state_is_repaired_without_a_wrong_answer`, `checks_cause_no_download` |
| The publisher may stop at any step | `publisher_crash_at_every_step_of_a_publication_blocks_nothing`, `publisher_outage_stops_no_lookup` |
| A full, corrupt or old disk heals | `full_disk_gives_no_receipt_and_heals`, `full_disk_of_the_publisher_stops_no_version`, `each_corrupt_file_is_detected_and_replaced`, `old_disk_at_each_operator_neither_serves_nor_replaces_a_saved_version` |
| No common clock is needed | `clock_steps_change_neither_answers_nor_rates`, `step_of_one_clock_removes_no_history` |
| A frontend is no amplifier, and no client displaces an admitted one | `flood_disturbs_no_admitted_client_and_is_not_amplified`, `forged_expired_and_foreign_tickets_displace_nobody` |
| One caller cannot starve another or probe its cache | `overflow_is_refused_on_arrival_and_spares_other_callers`, `slots_and_cache_are_shared_within_a_caller_only` |
| Versions are retained, and old files stay readable | `versions_are_kept_for_the_retention_and_then_removed`, `committed_directory_is_loaded_and_its_staged_version_is_completed` |
