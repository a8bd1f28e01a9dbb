#!/usr/bin/env bash
# expected-failure: 103
# PUB2, OPS8, COM5, B2: `export` writes the newest saved version, or fails.
# Trigger: the publisher's disk is full, so it "continues from memory" (DUR6). "Back up" and "Seed the generation" read that disk.
source "$(dirname "$0")/common.sh"
mkdir -p publisher/data/g1/publisher-0/data
mount -t tmpfs -o size=8m none publisher/data/g1/publisher-0/data || fail_harness "cannot mount a tmpfs"
deploy_all
$is_control || cat /dev/zero >publisher/data/g1/publisher-0/data/filler 2>/dev/null
publish_url added.example || fail_harness "publish failed"
run_publisher_command allow listed-7.example || fail_harness "allow failed"
wait_until 60 has_status listed-7.example not_listed && wait_until 60 has_status added.example listed ||
    fail_harness "generation 1 does not serve the changes"
print_log "the stores have saved version $(get_saved_version a-store-0)"
run_publisher_command versions list
if run_sections "Back up"; then
    blindlist export --config a/g1/nodes/a-store-0/config.toml --seed-file store.seed
    cmp -s store.seed publisher/g1/public/backup.seed || print_log "the backup differs from a store's export"
fi
run_sections 'Raise `max_records`' Plan "Create the sites"
run_sections "Seed the generation" || { $is_control && fail_harness "cannot seed generation 2"; report_pass "the export is refused"; }
run_sections "Start the servers" "Move the clients"
uses_generation_2() { blindlist status --json --dir a/g2 | jq -e '[.nodes[].report.details.confirmed_lease_count | numbers] | add > 0' >/dev/null; }
wait_until 60 uses_generation_2 || fail_harness "the agent has not moved"
sleep 15
run_sections "Retire the old generation"
is_answered() { ! has_status "$1" refused; }
wait_until 40 is_answered added.example && wait_until 40 is_answered listed-7.example || fail_harness "generation 2 does not answer"
check_url added.example
check_url listed-7.example
has_status added.example listed && has_status listed-7.example not_listed && report_pass "generation 2 has both changes"
report_bug "every command succeeded, and generation 2 lacks changes that were saved before the export"
