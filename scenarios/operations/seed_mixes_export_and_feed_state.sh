#!/usr/bin/env bash
# COM5, PUB13: `init seed` refuses a feed state that belongs to another version than its export.
# Trigger: "Import the list" was interrupted after `export`. The operator exports only the records again.
# An `allow` was saved in between.
source "$(dirname "$0")/../harness/runbook.sh"
deploy_all
run_sections "Replace the deployment" Plan "Create the sites"
site=g1 run_publisher_command feeds freeze || fail_harness "the freeze failed"
site=g1 run_publisher_command export --feed-state g2/feed-state >export.jsonl || fail_harness "export failed"
site=g1 run_publisher_command feeds freeze --end || fail_harness "the end of the freeze failed"
site=g1 run_publisher_command allow listed-5.example 2>&1 | grep '"removed":1' ||
    fail_harness "allow failed"
if $is_control; then
    run_sections "Import the list" || fail_harness "the block failed without the trigger"
else
    site=g1 run_publisher_command export >export.jsonl
    on_host publisher blindlist init seed --dir g2 --export - --feed-state g2/feed-state <export.jsonl >publisher/g2/public/first.seed ||
        report_pass "init seed has refused the pair"
fi
run_sections "Start the servers" || fail_harness "generation 2 is not ready"
added_count=$(publish_url listed-5.example | jq .added)
[[ $added_count == 0 ]] && report_pass "generation 2 has the allowlist"
[[ $added_count == 1 ]] && report_bug "generation 2 lacks an allow that preceded its export, and lists listed-5.example again"
fail_harness "publish failed"
