# A fault fires one alert of kind "cause". Alerts of kind "impact" tell what follows from it.
# The thresholds assume the default freshness_ms, publish_interval_ms and recovery targets, a job named blindlist, and a
# scrape_interval of at most 30 s. A duration in seconds is written as MINUTES * 60, so that the tests can scale it.
# The annotation runbook names a section of the manual, which the package installs in /usr/share/doc/blindlist.
# The target label generation separates the nodes of two sites, which have the same names.
groups:
  - name: blindlist
    rules:
      # Processes
      - record: blindlist:down
        # The label node comes from the target's scrapes of the last week, if there are any.
        expr: >-
          (up{job="blindlist"} == 0)
          * on (instance) group_left (node) topk by (instance) (1, last_over_time(blindlist_ready[7d]))
          or on (instance) up{job="blindlist"} == 0
      - alert: BlindlistProcessDown
        expr: blindlist:down
        for: 2m
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/operations.md#replace-a-machine
          summary: The management endpoint of {{ or $labels.node $labels.instance }} does not respond.
      - record: blindlist:lost_versions
        # In the first two minutes of a process, the offset selects a sample of its predecessor.
        expr: >-
          last_over_time(blindlist_list_version{role="store"}[7d] offset 2m) - blindlist_loaded_version > 0
          and time() - timestamp(blindlist_uptime_seconds) + blindlist_uptime_seconds < 2 * 60
      - alert: BlindlistDamagedFiles
        # Damage that is found at a start is in the counter's first sample, so it is no increase.
        expr: >-
          increase(blindlist_damaged_files_total[15m]) > 0
          or blindlist_damaged_files_total > 0 and blindlist_uptime_seconds < 15 * 60
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/versions.md#recovery
          summary: Files of {{ $labels.node }} were missing or corrupt, and are fetched again. Its log names them. Test the disk.
      - alert: BlindlistStoreLostVersions
        expr: max_over_time(blindlist:lost_versions[10m]) unless on (instance) ALERTS{alertname="BlindlistDamagedFiles"}
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/versions.md#recovery
          summary: "{{ $labels.node }} has started from an empty or old disk. Stop no other store until it is ready."
      - alert: BlindlistProcessCrashed
        expr: >-
          blindlist_follows_crash == 1 and blindlist_uptime_seconds < 10 * 60
          unless on (instance) ALERTS{alertname=~"BlindlistDamagedFiles|BlindlistStoreLostVersions"}
        for: 1m
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/operations.md#replace-a-machine
          summary: "{{ $labels.node }} was killed, panicked or lost power, and has restarted. Read its log and the kernel's."
      - alert: BlindlistHistoryConflict
        expr: blindlist_history_conflict == 1
        for: 1m
        labels: {severity: critical, kind: cause}
        annotations:
          runbook: docs/operations.md#restore
          summary: "{{ $labels.node }} knows of a saved version that its history lacks, and saves no other. See `status`, and declare a restore."

      # Machines
      - alert: BlindlistDiskErrors
        expr: >-
          increase(blindlist_disk_errors_total[10m]) > 0
          or max without (cause) (blindlist_not_ready_cause{cause="disk_stalled"})
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/operations.md#replace-a-machine
          summary: The disk of {{ $labels.node }} is full, fails or stalls.
      - alert: BlindlistMemoryFault
        expr: >-
          increase(blindlist_table_mismatches_total[1h]) > 0
          unless on (generation, node) max_over_time(ALERTS{alertname="BlindlistWorkerExcluded"}[1h])
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/versions.md#memory-faults
          summary: The table in the memory of {{ $labels.node }} was corrupt, and has been loaded again. Test the memory.
      - alert: BlindlistClockWrong
        expr: abs(blindlist_clock_timestamp_seconds - timestamp(blindlist_clock_timestamp_seconds)) > 1 * 60
        for: 2m
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/keys.md#rules
          summary: The wall clock of {{ $labels.node }} is off by {{ $value | humanizeDuration }}. It decides when keys expire.
      - alert: BlindlistTicksSkipped
        expr: rate(blindlist_skipped_ticks_total[2m]) > 0
        for: 5m
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/metrics.md#links
          summary: The sending thread of {{ $labels.node }} runs late. Check its real-time priority and the CPU load.
      - record: blindlist:pausing
        # Such a process also scans late and overflows its sockets.
        expr: rate(blindlist_skipped_ticks_total[2m]) > 0.5
      - alert: BlindlistWorkerSlow
        expr: >-
          (sum without (outcome) (rate(blindlist_worker_keys_total{outcome="expired"}[2m])) > 0
          or min_over_time(blindlist_worker_speed_slots_per_second[2m]) == 0) unless blindlist:pausing
        for: 5m
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/operations.md#add-a-cell
          summary: The scan of {{ $labels.node }} stalls or misses deadlines. Check the CPU load, or add workers.
      - alert: BlindlistStoreSlow
        expr: >-
          blindlist_versions_behind{role="store"} > 0 unless blindlist_lane_backlog_bytes > 0
          unless on (instance) ALERTS{alertname="BlindlistDiskErrors"}
        for: 5m
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/versions.md#recovery
          summary: "{{ $labels.node }} does not apply the saved versions. Check its disk and the CPU load."
      - alert: BlindlistWorkerExcluded
        expr: max by (generation, node) (label_replace(max_over_time(blindlist_worker_excluded[10m]), "node", "$1", "worker", "(.+)")) > 0
        labels: {severity: critical, kind: cause}
        annotations:
          runbook: docs/versions.md#memory-faults
          summary: "{{ $labels.node }} returned wrong data. Test its memory, erase its data directory and restart it."

      # Keys
      - alert: BlindlistDelegationExpiring
        expr: count(blindlist_delegation_expiry_timestamp_seconds - time() < 21 * 86400 > 0)
        for: 5m
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/keys.md#renew
          summary: "{{ $value }} delegations expire within 21 days. Renew them; `blindlist status` names the nodes."
      - alert: BlindlistDirectoryExpiring
        expr: count(blindlist_directory_expiry_timestamp_seconds - time() < 120 * 86400)
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/keys.md#renew
          summary: The directory expires within 120 days. Sign the next one.
      - alert: BlindlistKeyInvalid
        expr: blindlist_not_ready_cause{cause=~"key_revoked|delegation_expired|reload_required"}
        labels: {severity: critical, kind: cause}
        annotations:
          runbook: docs/metrics.md#readiness
          summary: "{{ $labels.node }} has no valid key ({{ $labels.cause }}). Install a new delegation and reload it."
      - alert: BlindlistKeyRejected
        expr: count(rate(blindlist_link_events_total{event="unauthorized"}[2m]) > 0) unless on () ALERTS{alertname="BlindlistKeyInvalid"}
        for: 3m
        labels: {severity: critical, kind: cause}
        annotations:
          runbook: docs/keys.md#rules
          summary: >-
            {{ $value }} nodes reject handshakes of a peer whose key is revoked, expired or foreign.
            {{ range query "blindlist:isolated" }}{{ .Labels.node }} has lost its links. {{ end }}
      - alert: BlindlistKeyStatementMissing
        expr: >-
          count(blindlist_key_statement_serial < on (issuer) group_left () max by (issuer) (blindlist_key_statement_serial)
          unless on (generation, node) blindlist:isolated)
        for: 10m
        labels: {severity: critical, kind: cause}
        annotations:
          runbook: docs/keys.md#distribution
          summary: "{{ $value }} nodes lack the newest key statement, and may accept a revoked key. Compare blindlist_key_statement_serial."

      # Networks
      - record: blindlist:link_rate
        expr: rate(blindlist_peer_received_datagrams_total[2m])
      - record: blindlist:explained_silence
        expr: group by (generation, node) (blindlist:down or ALERTS{alertname="BlindlistKeyInvalid"})
      - record: blindlist:silent_link
        expr: >-
          blindlist:link_rate == 0
          unless on (generation, node) blindlist:explained_silence
          unless on (generation, peer) label_replace(blindlist:explained_silence, "peer", "$1", "node", "(.+)")
      - record: blindlist:isolated
        expr: >-
          group by (generation, node) (blindlist:silent_link unless on (generation, node) blindlist:link_rate > 0)
          or group by (generation, node) (label_replace(
            blindlist:silent_link unless on (generation, peer) blindlist:link_rate > 0, "node", "$1", "peer", "(.+)"))
      - alert: BlindlistNodeIsolated
        expr: blindlist:isolated unless on () ALERTS{alertname="BlindlistKeyRejected"}
        for: 1m
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/metrics.md#links
          summary: "{{ $labels.node }} hears no peer, or none hears it. Check its firewall. Another party's node may be down."
      - record: blindlist:partitioned_link
        expr: >-
          blindlist:silent_link unless on (generation, node) blindlist:isolated
          unless on (generation, peer) label_replace(blindlist:isolated, "peer", "$1", "node", "(.+)")
      - alert: BlindlistPartition
        expr: count(blindlist:partitioned_link)
        for: 2m
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/metrics.md#links
          summary: >-
            {{ $value }} links deliver nothing, such as
            {{ range query "topk(3, blindlist:partitioned_link)" }}{{ .Labels.peer }} to {{ .Labels.node }}; {{ end }}check the firewalls.
      - alert: BlindlistInvalidDatagrams
        expr: >-
          sum without (event, socket) (
            rate(blindlist_link_events_total{event!~"handshakes_.*"}[2m])
            or label_replace(rate(blindlist_client_link_events_total{event!~"handshakes_.*"}[2m]), "socket", "public", "", ""))
          > 100 + 0.1 * rate(blindlist_received_datagrams_total[2m])
          unless on () (blindlist:silent_link or ALERTS{alertname="BlindlistKeyInvalid"})
        for: 5m
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/metrics.md#links
          summary: "{{ $labels.node }} drops a flood of malformed, forged or duplicated datagrams. Filter it upstream."
      - alert: BlindlistSocketDrops
        expr: >-
          rate(blindlist_socket_drops_total[2m]) + rate(blindlist_send_errors_total[2m]) > 0
          unless on (instance) (blindlist:pausing or ALERTS{alertname="BlindlistInvalidDatagrams"})
        for: 5m
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/metrics.md#links
          summary: The kernel drops datagrams. Check net.core.rmem_max, net.core.wmem_max, the routes and the CPU load.
      - record: blindlist:lossy_link
        expr: >-
          1 - blindlist:link_rate / rate(blindlist_peer_expected_datagrams_total[2m]) > 0.01
          unless on (instance) rate(blindlist_socket_drops_total[2m]) > 0
      - alert: BlindlistPacketLoss
        expr: count(blindlist:lossy_link)
        for: 5m
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/metrics.md#links
          summary: >-
            {{ $value }} links lose over 1% of their datagrams, such as
            {{ range query "topk(3, blindlist:lossy_link)" }}{{ .Labels.peer }} to {{ .Labels.node }}; {{ end }}check the network.

      # Capacity and feeds
      - alert: BlindlistGroupFull
        expr: count(blindlist_clients >= blindlist_client_capacity)
        for: 5m
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/operations.md#add-a-cell
          summary: "{{ $value }} frontends admit no more clients. Add a cell before all are full."
      - alert: BlindlistListNearlyFull
        expr: count(blindlist_list_records > 0.9 * blindlist_max_records)
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/operations.md#resize-the-list
          summary: The list is near max_records. Resize the list.
      - alert: BlindlistFeedFault
        expr: blindlist_feed_fault == 1
        for: 6m
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/feeds.md#watched-directory
          summary: The feed {{ $labels.feed }} differs from its file. Run `blindlist feeds status`.
      - alert: BlindlistFeedStale
        expr: blindlist_feed_age_seconds > 7 * 86400
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/feeds.md#watched-directory
          summary: The feed {{ $labels.feed }} has had no new file for a week. Check its download and its source.
      - alert: BlindlistEntriesHeld
        expr: blindlist_held_entries > 0
        labels: {severity: warning, kind: cause}
        annotations:
          runbook: docs/feeds.md#held-entries
          summary: A feed lists the whole of a popular site, or a parent of an allowlisted URL. Run `blindlist feeds status`.

      # Causes that only a canary sees
      - alert: BlindlistCanaryWrong
        expr: >-
          increase(blindlist_canary_listed_checks_total{result="wrong"}[10m]) > 0
          or increase(blindlist_canary_unlisted_checks_total{result="wrong"}[10m]) > 0
        labels: {severity: critical, kind: cause}
        annotations:
          runbook: docs/feeds.md#publish-and-roll-back
          summary: A canary URL has the wrong result. Answers are verified, so check the published list and roll it back.
      - alert: BlindlistVerificationFailed
        expr: >-
          increase(blindlist_agent_slots_total{outcome="invalid"}[10m]) > 0
          unless on () ALERTS{alertname="BlindlistWorkerExcluded"}
        for: 1m
        labels: {severity: critical, kind: cause}
        annotations:
          runbook: docs/metrics.md#canary
          summary: An operator sent a share that does not match the signed list.
      - alert: BlindlistDownloadFailed
        expr: max without (fault) (blindlist_agent_download_fault{fault!="none"})
        for: 3m
        labels: {severity: critical, kind: cause}
        annotations:
          runbook: docs/prefilter.md#hosting
          summary: No mirror delivers the current prefilter. The canary's /status has the download_fault or the source_fault.
      - record: blindlist:frontend_fault
        expr: group(blindlist:down{node=~".*-frontend-.*"} or blindlist_ready{role="frontend"} == 0)
      - alert: BlindlistOperatorsDisagree
        # An operator also lags while its workers download a large update, or while it cannot vouch.
        # If both list a number under different manifests, the canary stays below it.
        expr: >-
          (max without (cause) (blindlist_agent_protection_cause{cause="no_fresh_version"})
          or max without (operator) (blindlist_agent_operator_version) > min without (operator) (blindlist_agent_operator_version)
          or min without (operator) (blindlist_agent_operator_version offset 2m) > blindlist_list_version
          or max without (operator) (blindlist_agent_operator_key_serials) > min without (operator) (blindlist_agent_operator_key_serials))
          unless on () (blindlist:frontend_fault or blindlist:silent_link or blindlist_lane_backlog_bytes{role="worker"} > 0)
          unless on (instance) ALERTS{alertname=~"BlindlistVerificationFailed|BlindlistDownloadFailed"}
        for: 5m
        labels: {severity: critical, kind: cause}
        annotations:
          runbook: docs/metrics.md#canary
          summary: The operators offer the canary different versions or key statements, so one withholds or forges them.
      - alert: BlindlistResponsesLost
        expr: >-
          increase(blindlist_agent_slots_total{outcome="lost"}[10m])
          > ignoring (outcome) 2 + 0.1 * increase(blindlist_agent_slots_total{outcome="sent"}[10m])
          unless on () max_over_time(blindlist:frontend_fault[10m])
          unless on (instance) ALERTS{alertname=~"BlindlistVerificationFailed|BlindlistOperatorsDisagree"}
        for: 3m
        labels: {severity: critical, kind: cause}
        annotations:
          runbook: docs/metrics.md#canary
          summary: The scraped frontends are ready, but an operator or the canary's network drops or corrupts responses.

      # Impact
      - alert: BlindlistNotReady
        expr: blindlist_ready == 0
        for: 15m
        labels: {severity: warning, kind: impact}
        annotations:
          runbook: docs/metrics.md#readiness
          summary: The process has not been ready for the recovery target of a store. `blindlist status` has the cause.
      - alert: BlindlistStoreNotVoting
        expr: blindlist_store_voter == 0
        for: 15m
        labels: {severity: warning, kind: impact}
        annotations:
          runbook: docs/versions.md#recovery
          summary: The store has not heard both other stores, or a confirmed leader, since its start. New versions may stop.
      - alert: BlindlistStoreNeedsPeer
        expr: blindlist_awaited_store == 1
        for: 1m
        labels: {severity: critical, kind: impact}
        annotations:
          runbook: docs/versions.md#limits
          summary: >-
            Lookups stop within 10 minutes. Run `systemctl start blindlist-g1@{{ $labels.store }}` (g1 is the site) on the
            host of that store. An empty data directory suffices.
      - alert: BlindlistLaneBacklog
        expr: blindlist_lane_backlog_bytes > 0
        for: 15m
        labels: {severity: warning, kind: impact}
        annotations:
          runbook: docs/versions.md#recovery
          summary: A download has lasted longer than the recovery target of a store. Start the node from a seed file.
      - alert: BlindlistNoSpareShard
        expr: blindlist_spare_shards < 1
        for: 3m
        labels: {severity: warning, kind: impact}
        annotations:
          runbook: docs/operations.md#status
          summary: After one more slow or dead worker the cell cannot answer its full load. Restore the others, and stop none.
      - alert: BlindlistInconsistentShards
        expr: increase(blindlist_inconsistent_slots_total[10m]) > 0
        labels: {severity: critical, kind: impact}
        annotations:
          runbook: docs/versions.md#memory-faults
          summary: A worker returned wrong data, with too few spare workers to name it.
      - record: blindlist:slots_total
        expr: blindlist_refused_slots_total + blindlist_answered_slots_total
      - alert: BlindlistSlotsRefused
        # A frontend refuses a few slots as it starts, so they must continue or be many.
        expr: >-
          increase(blindlist_refused_slots_total[2m]) > 0.001 * increase(blindlist:slots_total[2m])
          or increase(blindlist_refused_slots_total[5m]) > 100 + 0.05 * increase(blindlist:slots_total[5m])
        for: 3m
        labels: {severity: critical, kind: impact}
        annotations:
          runbook: docs/metrics.md#readiness
          summary: The frontend refuses more than 0.1% of its slots. blindlist_slot_refusals_total has the reasons.
      - alert: BlindlistDeadlineMarginLow
        expr: >-
          increase(blindlist_deadline_margin_ratio_bucket{le="0.2"}[5m])
          > ignoring (le) 5 + 0.01 * increase(blindlist_deadline_margin_ratio_count[5m])
        for: 5m
        labels: {severity: warning, kind: impact}
        annotations:
          runbook: docs/operations.md#add-a-cell
          summary: More than 1% of the slots become decodable in the last fifth of reply_timeout_ms, or never. Give the workers more CPU, or add a cell.
      - alert: BlindlistFreshnessLeaseLow
        expr: blindlist_freshness_lease_remaining_seconds < 7 * 60
        for: 1m
        labels: {severity: critical, kind: impact}
        annotations:
          runbook: docs/versions.md#freshness
          summary: The frontend lacks a store quorum or the newest version, and refuses when its lease ends.
      - alert: BlindlistNoLeader
        # The range keeps the alert while every publisher is down.
        expr: group by (generation) (last_over_time(blindlist_publisher_leader[1h])) unless on (generation) blindlist_publisher_leader == 1
        for: 2m
        labels: {severity: critical, kind: impact}
        annotations:
          runbook: docs/versions.md#election
          summary: No publisher leads, so no version is saved. An election needs half of the publishers, and two voting stores of each operator.
      - alert: BlindlistListOld
        # One alert for all nodes, since a dead publisher affects every store and frontend.
        expr: count(blindlist_list_age_seconds > 15 * 60 unless on (instance) ALERTS{alertname="BlindlistClockWrong"})
        for: 1m
        labels: {severity: critical, kind: impact}
        annotations:
          runbook: docs/operations.md#status
          summary: No new version has reached {{ $value }} of the nodes for three publication intervals. Run `blindlist status`.
      - alert: BlindlistCanaryNoAnswer
        expr: >-
          (rate(blindlist_canary_listed_checks_total{result="correct"}[5m]) == 0
          or rate(blindlist_canary_unlisted_checks_total{result="correct"}[5m]) == 0)
          unless on (instance) blindlist_uptime_seconds < 5 * 60
        for: 1m
        labels: {severity: critical, kind: impact}
        annotations:
          runbook: docs/metrics.md#canary
          summary: The canary has answered no listed URL, or no unlisted one, for five minutes.
