# Alerts fire for a failing instance and not for a healthy one; .ci/alerts/ tests the others on real processes.
# Run: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="blindlist", instance="healthy"}', values: 1x30}
      - {series: 'up{job="blindlist", instance="failing"}', values: 0x30}
      - {series: 'up{job="blindlist", instance="stopped"}', values: 1x5 0x24}
      - {series: 'blindlist_ready{instance="stopped", node="a-store-1"}', values: 1x5 stale}
      - {series: 'blindlist_ready{instance="healthy", node="a-store-0"}', values: 1x30}
    alert_rule_test:
      - alertname: BlindlistProcessDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: blindlist, instance: stopped, node: a-store-1, severity: warning, kind: cause}
            exp_annotations: {runbook: "docs/operations.md#replace-a-machine", summary: The management endpoint of a-store-1 does not respond.}
          - exp_labels: {job: blindlist, instance: failing, severity: warning, kind: cause}
            exp_annotations: {runbook: "docs/operations.md#replace-a-machine", summary: The management endpoint of failing does not respond.}
  - interval: 1m
    input_series:
      - {series: 'blindlist_ready{instance="healthy"}', values: 1x20 0x10}
      - {series: 'blindlist_ready{instance="failing"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistNotReady", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_store_voter{instance="healthy"}', values: 1x20 0x10}
      - {series: 'blindlist_store_voter{instance="failing"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistStoreNotVoting", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_spare_shards{instance="healthy"}', values: 1x30}
      - {series: 'blindlist_spare_shards{instance="failing"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistNoSpareShard", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_refused_slots_total{instance="healthy"}', values: 0+1x30}
      - {series: 'blindlist_refused_slots_total{instance="failing"}', values: 0+20x30}
      - {series: 'blindlist_answered_slots_total{instance="healthy"}', values: 0+10000x30}
      - {series: 'blindlist_answered_slots_total{instance="failing"}', values: 0+10000x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistSlotsRefused", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_deadline_margin_ratio_bucket{le="0.2", instance="healthy"}', values: 0+5x30}
      - {series: 'blindlist_deadline_margin_ratio_bucket{le="0.2", instance="failing"}', values: 0+20x30}
      - {series: 'blindlist_deadline_margin_ratio_count{instance="healthy"}', values: 0+1000x30}
      - {series: 'blindlist_deadline_margin_ratio_count{instance="failing"}', values: 0+1000x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistDeadlineMarginLow", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_worker_excluded{worker="a-worker-0"}', values: 0x30}
      - {series: 'blindlist_worker_excluded{worker="a-worker-1"}', values: 0x25 1 0x4}
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistWorkerExcluded", node="a-worker-1"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_inconsistent_slots_total{instance="healthy"}', values: 3x30}
      - {series: 'blindlist_inconsistent_slots_total{instance="failing"}', values: 0x25 1x5}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistInconsistentShards", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_freshness_lease_remaining_seconds{instance="healthy"}', values: 597x30}
      - {series: 'blindlist_freshness_lease_remaining_seconds{instance="failing"}', values: 597x25 540-60x4}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistFreshnessLeaseLow", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_list_age_seconds{instance="healthy"}', values: 300x30}
      - {series: 'blindlist_list_age_seconds{instance="failing"}', values: 0+60x30}
      - {series: 'blindlist_list_age_seconds{instance="failing-2"}', values: 0+60x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistListOld"}', value: 1}]
    alert_rule_test:
      - {alertname: BlindlistListOld, eval_time: 15m, exp_alerts: []}
      - alertname: BlindlistListOld
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, kind: impact}
            exp_annotations:
              runbook: docs/operations.md#status
              summary: No new version has reached 2 of the nodes for three publication intervals. Run `blindlist status`.
  - interval: 1m
    input_series:
      - {series: 'blindlist_list_records{instance="healthy"}', values: 900x30}
      - {series: 'blindlist_list_records{instance="failing"}', values: 901x30}
      - {series: 'blindlist_max_records{instance="healthy"}', values: 1000x30}
      - {series: 'blindlist_max_records{instance="failing"}', values: 1000x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistListNearlyFull"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_lane_backlog_bytes{instance="healthy"}', values: 0x20 5000x9}
      - {series: 'blindlist_lane_backlog_bytes{instance="failing"}', values: 5000x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistLaneBacklog", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_socket_drops_total{instance="healthy"}', values: 7x30}
      - {series: 'blindlist_socket_drops_total{instance="failing"}', values: 0+1x30}
      - {series: 'blindlist_send_errors_total{instance="healthy"}', values: 0x30}
      - {series: 'blindlist_send_errors_total{instance="failing"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistSocketDrops", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_skipped_ticks_total{instance="healthy"}', values: 0x28 4 4}
      - {series: 'blindlist_skipped_ticks_total{instance="failing"}', values: 0+1x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistTicksSkipped", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_disk_errors_total{instance="healthy"}', values: 0x30}
      - {series: 'blindlist_disk_errors_total{instance="full"}', values: 0x25 1x5}
      - {series: 'blindlist_damaged_files_total{instance="healthy"}', values: 0x30}
      - {series: 'blindlist_damaged_files_total{instance="failing"}', values: 0x25 1x5}
      - {series: 'blindlist_not_ready_cause{instance="stalled", cause="disk_stalled"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="BlindlistDamagedFiles", instance="failing"}', value: 1}
          - {labels: '{alertname="BlindlistDiskErrors", instance="full"}', value: 1}
          - {labels: '{alertname="BlindlistDiskErrors", instance="stalled"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'blindlist_delegation_expiry_timestamp_seconds{instance="healthy"}', values: 1900000x30}
      - {series: 'blindlist_delegation_expiry_timestamp_seconds{instance="failing"}', values: 1800000x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistDelegationExpiring"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_directory_expiry_timestamp_seconds{instance="healthy"}', values: 10400000x30}
      - {series: 'blindlist_directory_expiry_timestamp_seconds{instance="failing"}', values: 10300000x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistDirectoryExpiring"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_canary_listed_checks_total{result="wrong", instance="healthy"}', values: 0x30}
      - {series: 'blindlist_canary_listed_checks_total{result="wrong", instance="failing"}', values: 0x30}
      - {series: 'blindlist_canary_unlisted_checks_total{result="wrong", instance="healthy"}', values: 0x30}
      - {series: 'blindlist_canary_unlisted_checks_total{result="wrong", instance="failing"}', values: 0x25 1x5}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistCanaryWrong", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_canary_listed_checks_total{result="correct", instance="healthy"}', values: 0+1x30}
      - {series: 'blindlist_canary_listed_checks_total{result="correct", instance="failing"}', values: 0+1x20 20x9}
      - {series: 'blindlist_canary_listed_checks_total{result="correct", instance="no-prefilter"}', values: 0+1x30}
      - {series: 'blindlist_canary_unlisted_checks_total{result="correct", instance="no-prefilter"}', values: 0+1x20 20x9}
      - {series: 'blindlist_canary_listed_checks_total{result="correct", instance="starting"}', values: _x27 0x3}
      - {series: 'blindlist_uptime_seconds{instance="starting"}', values: _x27 0+60x3}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="BlindlistCanaryNoAnswer", instance="failing"}', value: 1}
          - {labels: '{alertname="BlindlistCanaryNoAnswer", instance="no-prefilter"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'blindlist_agent_slots_total{outcome="invalid", instance="healthy"}', values: 0x30}
      - {series: 'blindlist_agent_slots_total{outcome="invalid", instance="failing"}', values: 0x25 1x5}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistVerificationFailed", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_feed_fault{feed="one-bad-download.txt"}', values: 0x25 1x4}
      - {series: 'blindlist_feed_fault{feed="failing.txt"}', values: 1x30}
    alert_rule_test:
      - alertname: BlindlistFeedFault
        eval_time: 30m
        exp_alerts:
          - exp_labels: {feed: failing.txt, severity: warning, kind: cause}
            exp_annotations:
              runbook: docs/feeds.md#watched-directory
              summary: The feed failing.txt differs from its file. Run `blindlist feeds status`.
  - interval: 1m
    input_series:
      - {series: 'blindlist_feed_age_seconds{feed="daily.txt"}', values: 86400+60x30}
      - {series: 'blindlist_feed_age_seconds{feed="dead.txt"}', values: 604000+60x30}
    alert_rule_test:
      - alertname: BlindlistFeedStale
        eval_time: 30m
        exp_alerts:
          - exp_labels: {feed: dead.txt, severity: warning, kind: cause}
            exp_annotations:
              runbook: docs/feeds.md#watched-directory
              summary: The feed dead.txt has had no new file for a week. Check its download and its source.
  - interval: 1m
    input_series:
      - {series: 'blindlist_held_entries{instance="healthy"}', values: 0x30}
      - {series: 'blindlist_held_entries{instance="failing"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistEntriesHeld", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_history_conflict{instance="healthy"}', values: 0x30}
      - {series: 'blindlist_history_conflict{instance="failing"}', values: 0x10 1x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistHistoryConflict", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_table_mismatches_total{instance="healthy"}', values: 0x30}
      - {series: 'blindlist_table_mismatches_total{instance="failing"}', values: 0x10 1x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistMemoryFault", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_awaited_store{instance="healthy", store="a-store-2"}', values: 1x10 stale}
      - {series: 'blindlist_awaited_store{instance="failing", store="a-store-2"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistStoreNeedsPeer", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_key_statement_serial{instance="healthy", issuer="a"}', values: 0x5 1x25}
      - {series: 'blindlist_key_statement_serial{instance="failing", issuer="a"}', values: 0x30}
      - {series: 'blindlist_key_statement_serial{instance="healthy", issuer="b"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistKeyStatementMissing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_not_ready_cause{instance="starting", cause="catching_up"}', values: 1x30}
      - {series: 'blindlist_not_ready_cause{instance="failing", cause="key_revoked"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistKeyInvalid", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_agent_slots_total{instance="healthy", outcome="sent"}', values: 0+2x30}
      - {series: 'blindlist_agent_slots_total{instance="healthy", outcome="lost"}', values: 0x25 2x5}
      - {series: 'blindlist_agent_slots_total{instance="failing", outcome="sent"}', values: 0+2x30}
      - {series: 'blindlist_agent_slots_total{instance="failing", outcome="lost"}', values: 0+1x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistResponsesLost", instance="failing"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'blindlist_link_events_total{event="unauthorized"}', values: 7x15 7+100x15}
      - {series: 'blindlist_delegation_expiry_timestamp_seconds', values: 1900000x30}
      - {series: 'blindlist_directory_expiry_timestamp_seconds', values: 10400000x30}
      - {series: 'blindlist_list_records', values: 900x30}
      - {series: 'blindlist_max_records', values: 1000x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 15m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistKeyRejected"}', value: 1}]
  # Both leaders die. Only in generation 2 does the standby take over.
  - interval: 1m
    input_series:
      - {series: 'up{job="blindlist", instance="failing", generation="1", node="publisher-0"}', values: 1x5 0x24}
      - {series: 'up{job="blindlist", instance="replaced", generation="2", node="publisher-0"}', values: 1x5 0x24}
      - {series: 'blindlist_publisher_leader{instance="failing", generation="1"}', values: 1x5 stale}
      - {series: 'blindlist_publisher_leader{instance="standby", generation="1"}', values: 0x30}
      - {series: 'blindlist_publisher_leader{instance="replaced", generation="2"}', values: 1x5 stale}
      - {series: 'blindlist_publisher_leader{instance="successor", generation="2"}', values: 0x6 1x23}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count by (alertname, generation) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="BlindlistProcessDown", generation="1"}', value: 1}
          - {labels: '{alertname="BlindlistProcessDown", generation="2"}', value: 1}
          - {labels: '{alertname="BlindlistNoLeader", generation="1"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'blindlist_damaged_files_total{instance="healthy"}', values: 1x30}
      - {series: 'blindlist_damaged_files_total{instance="failing"}', values: _x25 1x5}
      - {series: 'blindlist_uptime_seconds{instance="healthy"}', values: 0+60x30}
      - {series: 'blindlist_uptime_seconds{instance="failing"}', values: _x25 0+60x5}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="BlindlistDamagedFiles", instance="failing"}', value: 1}]
  # From minute 1 both operators list the same numbers, and one lists other manifests. Version 1 is fresh until minute 11.
  - interval: 1m
    input_series:
      - {series: 'blindlist_agent_operator_version{instance="healthy", operator="a"}', values: 1+1x10}
      - {series: 'blindlist_agent_operator_version{instance="healthy", operator="b"}', values: 1+1x10}
      - {series: 'blindlist_agent_operator_version{instance="failing", operator="a"}', values: 1+1x10}
      - {series: 'blindlist_agent_operator_version{instance="failing", operator="b"}', values: 1+1x10}
      - {series: 'blindlist_list_version{instance="healthy"}', values: 0+1x10}
      - {series: 'blindlist_list_version{instance="failing"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{alertname="BlindlistOperatorsDisagree", instance="failing"}', value: 1}]
