#!/usr/bin/env bash
# B1, OPS8, docs/versions.md "Histories": a number names one list, also after a restore.
# Trigger: "Restore" runs with first.seed, the only seed file of a deployment that has not exported one.
# --control: it runs with an exported seed file of the same list.
source "$(dirname "$0")/../harness/runbook.sh"
tick_ms=2000
deploy_all
if $is_control; then
    run_sections "Back up" || fail_harness "no backup"
else
    cp publisher/g1/public/{first,backup}.seed
fi
lost_version=$(publish_url lost.example | jq -e .version) || fail_harness "publish failed"
wait_until 60 has_status lost.example listed || fail_harness "the agent does not follow"
check_url lost.example
check_url restored.example
for party in publisher a b; do erase_data $party; done
run_sections Restore || fail_harness "the restore failed"
restored_version=$(publish_url restored.example | jq -e .version) || fail_harness "publish failed after the restore"
wait_until 60 has_status restored.example listed
check_url lost.example
check_url restored.example
((restored_version > lost_version)) || report_bug "publish confirmed version $restored_version after the lost version $lost_version"
report_pass "version $restored_version follows the lost version $lost_version"
