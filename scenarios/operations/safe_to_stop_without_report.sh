#!/usr/bin/env bash
# OPS5, OPS7, AVA4: `status NODE` exits with 0 only if the node may stop by the rule of its role.
# Trigger: the status query of the selected node fails, while the node runs and serves.
# Case 1: a store is dead, so the publisher may not stop. Case 2: the other member of a frontend has just restarted
# and has not admitted the clients yet, so the frontend may not stop.
source "$(dirname "$0")/../harness/runbook.sh"
tick_ms=30000
deploy_all
bug_count=0
check_verdict() {    # NODE
    local directory=${1%%-*}/$site
    blindlist status --dir "$directory" "$1" && fail_harness "$1 may stop before the trigger"
    $is_control || block_status_queries "$1"
    blindlist status --dir "$directory" "$1" && is_reported_safe=true || is_reported_safe=false
    unblock_status_queries
    blindlist status --dir "$directory" "$1" >/dev/null && fail_harness "$1 has become safe to stop during the trigger"
    if $is_reported_safe; then print_log "$1 is reported as safe to stop"; ((++bug_count)); fi
}
blindlist load --client-config publisher/$site/public/client.toml --filter-source publisher/data/$site/publisher-0/filters \
    --clients 100 --rate 0.001 --duration-ms 200000 --link-threads 1 --series load.jsonl &>load.log &
has_clients() { (($(get_node_report a-frontend-0 | jq .details.confirmed_lease_count) >= 20)); }
wait_until 90 has_clients || fail_harness "a-frontend-0 has no clients"
restart_nodes a a-frontend-1
wait_until 30 is_party_ready a || fail_harness "a-frontend-1 is not ready"
check_verdict a-frontend-0
stop_nodes b b-store-0
sleep 3
check_verdict publisher-0
((bug_count > 0)) && report_bug "$bug_count of 2 nodes that may not stop are reported as safe to stop"
report_pass "no node is reported as safe to stop"
