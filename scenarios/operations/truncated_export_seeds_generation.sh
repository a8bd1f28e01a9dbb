#!/usr/bin/env bash
# COM5, B1: generation 2 starts with the list of generation 1, or `init seed` refuses the export.
# Trigger: export.jsonl ends early at a line end, as after an interrupted copy. --feed-state is intact.
source "$(dirname "$0")/../harness/runbook.sh"
deploy_all
run_sections "Replace the deployment" Plan "Create the sites"
site=g1 run_publisher_command feeds freeze || fail_harness "the freeze failed"
on_host publisher blindlist export --config g1/nodes/publisher-0/config.toml --feed-state g2/feed-state >complete.jsonl ||
    fail_harness "export failed"
if $is_control; then cp complete.jsonl export.jsonl; else head -n 100 complete.jsonl >export.jsonl; fi
if ! on_host publisher blindlist init seed --dir g2 --export - --feed-state g2/feed-state <export.jsonl >publisher/g2/public/first.seed; then
    $is_control && fail_harness "init seed failed without the trigger"
    report_pass "init seed has refused the export"
fi
run_sections "Start the servers" || fail_harness "generation 2 is not ready"
record_count=$(get_node_report a-store-0 | jq .details.replica.record_count)
((record_count == 5000)) && report_pass "generation 2 has 5000 records"
report_bug "init seed exited with 0 without a message, and generation 2 serves $record_count of 5000 records"
