#!/usr/bin/env bash
# B1, docs/versions.md "Histories" (bug 104): a number names one list, also if every disk returns to its state before the first start.
# Trigger: all data is lost, and the publisher gets a copy of its data directory from just after `init seed`.
# The parties declare the restore of that seed file.
# --control: it gets only the seed file.
source "$(dirname "$0")/../harness/runbook.sh"
tick_ms=2000
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version"
data_directory=$(print_data_root publisher-0)/data
cp -a "$data_directory" copy && [[ -f copy/seed ]] || fail_harness "the publisher has no seed file"
run_sections "Start the servers" || fail_harness "the first start failed"
lost_version=$(publish_url lost.example | jq -e .version) || fail_harness "publish failed"
for party in publisher a b; do stop_nodes $party; erase_data $party; done &>>commands.log
mkdir -p "$data_directory"
if $is_control; then cp -a copy/seed "$data_directory"; else cp -a copy/. "$data_directory"; fi
cp publisher/$site/public/{first,backup}.seed
run_sections Restore || fail_harness "the restore failed"
restored_version=$(publish_url restored.example | jq -e .version) || fail_harness "publish failed after the restore"
((restored_version > lost_version)) || report_bug "publish confirmed version $restored_version after the lost version $lost_version"
report_pass "version $restored_version follows the lost version $lost_version"
