#!/usr/bin/env bash
# OPS7, AVA4: `rolling-restart` handles a host only once it may stop, so it costs no slot.
# Trigger: a fifth of the status queries of host a-1 fail. Its nodes and their UDP links are not affected.
source "$(dirname "$0")/../harness/runbook.sh"
tick_ms=15000
blindlist workload workload --records 5000 &>>commands.log
run_sections "Set up the shell"
print_list() { cat workload/list.jsonl; }
run_sections Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "the deployment is not ready"
blindlist load --client-config publisher/g1/public/client.toml --filter-source publisher/data/g1/publisher-0/filters \
    --clients 600 --records 5000 --rate 20 --link-threads 1 --duration-ms 110000 --series load.jsonl >load.json 2>load.log &
load_pid=$!
wait_until 90 test -s load.jsonl || fail_harness "the clients are not ready"
sleep 20
if ! $is_control; then
    nft add table inet queries && nft add chain inet queries output '{ type filter hook output priority 0; }' &&
        nft add rule inet queries output 'tcp flags == syn ip daddr 127.0.1.2 numgen random mod 100 < 20 reject with tcp reset' ||
        fail_harness "cannot add the nftables rule"
fi
blindlist rolling-restart --dir a/g1 --timeout 70 --command "$(print_restart_command a)" 2>&1 | while read -r line; do print_log "$line"; done
wait $load_pid
missed_count=$(jq -e .missed_slots load.json) && sent_count=$(jq -e .slots.sent load.json) || fail_harness "load has no summary"
((missed_count * 100 > sent_count)) && report_bug "the rolling restart has cost $missed_count of $sent_count slots"
report_pass "$missed_count of $sent_count slots were missed"
