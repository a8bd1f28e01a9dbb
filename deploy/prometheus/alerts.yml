# The thresholds assume the default freshness_ms, publish_interval_ms and recovery targets, and a job named blindlist.
groups:
  - name: blindlist
    rules:
      - alert: BlindlistProcessDown
        # The label node comes from the target's scrapes of the last week, if there are any.
        expr: >-
          (up{job="blindlist"} == 0)
          * on (instance) group_left (node) topk by (instance) (1, last_over_time(blindlist_ready[7d]))
          or on (instance) up{job="blindlist"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The management endpoint of {{ or $labels.node $labels.instance }} does not respond.
      - alert: BlindlistNotReady
        expr: blindlist_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The process has not been ready for the recovery target of a store. `blindlist status` has the cause.
      - alert: BlindlistStoreNotVoting
        expr: blindlist_store_voter == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The store has not heard both other stores, or the only publisher, since its start. New versions may stop.
      - alert: BlindlistStoreNeedsPeer
        expr: blindlist_awaited_store == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            Lookups stop within 10 minutes. Run `systemctl start blindlist-g1@{{ $labels.store }}` (g1 is the generation) on the
            host of that store. An empty data directory suffices.
      - alert: BlindlistNoSpareShard
        expr: blindlist_spare_shards < 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: After one more slow or dead worker the cell cannot answer its full load.
      - alert: BlindlistSlotsRefused
        expr: >-
          rate(blindlist_refused_slots_total[5m])
          > 0.001 * (rate(blindlist_refused_slots_total[5m]) + rate(blindlist_answered_slots_total[5m]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The frontend refuses more than 0.1% of its slots.
      - alert: BlindlistDeadlineMarginLow
        expr: >-
          rate(blindlist_deadline_margin_ratio_bucket{le="0.2"}[5m])
          / ignoring (le) rate(blindlist_deadline_margin_ratio_count[5m]) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 1% of the slots become decodable in the last fifth of reply_timeout_ms, or never.
      - alert: BlindlistWorkerExcluded
        expr: max_over_time(blindlist_excluded_workers[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A worker returned wrong data. The log of the frontend names it.
      - alert: BlindlistInconsistentShards
        expr: increase(blindlist_inconsistent_slots_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A worker returned wrong data, with too few spare workers to name it.
      - alert: BlindlistFreshnessLeaseLow
        expr: blindlist_freshness_lease_remaining_seconds < 420
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The frontend lacks a store quorum or the newest version, and refuses when its lease ends.
      - alert: BlindlistListOld
        # One alert for all nodes, since a dead publisher affects every store and frontend.
        expr: count(blindlist_list_age_seconds > 900)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No new version has reached {{ $value }} of the nodes for three publication intervals. Run `blindlist status`.
      - alert: BlindlistListNearlyFull
        expr: blindlist_list_records > 0.9 * blindlist_max_records
        labels: {severity: warning}
        annotations:
          summary: The list is near max_records. Prepare the next generation.
      - alert: BlindlistFeedFault
        expr: blindlist_feed_fault == 1
        for: 6m
        labels: {severity: warning}
        annotations:
          summary: The feed {{ $labels.feed }} is missing, refused, shrunk, grown, truncated or outdated. Run `blindlist feeds status`.
      - alert: BlindlistEntriesHeld
        expr: blindlist_held_entries > 0
        labels: {severity: warning}
        annotations:
          summary: A feed lists the whole of a popular site, or a parent of an allowlisted URL. Run `blindlist feeds status`.
      - alert: BlindlistLaneBacklog
        expr: blindlist_lane_backlog_bytes > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A download has lasted longer than the recovery target of a store.
      - alert: BlindlistSocketDrops
        expr: rate(blindlist_socket_drops_total[2m]) + rate(blindlist_send_errors_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The kernel drops datagrams. Check net.core.rmem_max, net.core.wmem_max, the routes and the CPU load.
      - alert: BlindlistTicksSkipped
        expr: rate(blindlist_skipped_ticks_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The sending thread runs late. Check its real-time priority and the CPU load.
      - alert: BlindlistDiskErrors
        expr: increase(blindlist_disk_errors_total[10m]) > 0 or increase(blindlist_damaged_files_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The disk is full or fails.
      - alert: BlindlistMemoryFault
        expr: increase(blindlist_table_mismatches_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: The table in the memory of the process was corrupt, and has been loaded again. Test the machine's memory.
      - alert: BlindlistDelegationExpiring
        expr: blindlist_delegation_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The delegation expires within 14 days. Renew it.
      - alert: BlindlistDirectoryExpiring
        expr: blindlist_directory_expiry_timestamp_seconds - time() < 120 * 86400
        labels: {severity: warning}
        annotations:
          summary: The directory expires within 120 days. Sign the next one and ship a new client file.
      - alert: BlindlistCanaryWrong
        expr: >-
          increase(blindlist_canary_listed_checks_total{result="wrong"}[10m]) > 0
          or increase(blindlist_canary_unlisted_checks_total{result="wrong"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A canary URL has the wrong result. Check the published list.
      - alert: BlindlistCanaryNoAnswer
        expr: >-
          (rate(blindlist_canary_listed_checks_total{result="correct"}[5m]) == 0
          or rate(blindlist_canary_unlisted_checks_total{result="correct"}[5m]) == 0)
          unless on (instance) blindlist_uptime_seconds < 300
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The canary has answered no listed URL, or no unlisted one, for five minutes.
      - alert: BlindlistVerificationFailed
        expr: increase(blindlist_agent_slots_total{outcome="invalid"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: An operator sent a share that does not match the signed list.
