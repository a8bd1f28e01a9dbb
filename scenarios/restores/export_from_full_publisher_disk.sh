#!/usr/bin/env bash
# PUB2, OPS8, COM5, B2: `export` writes the newest saved version, or fails.
# Trigger: the publisher's disk is full, so it "continues from memory" (DUR6). "Back up" and "Import the list" read that disk.
source "$(dirname "$0")/../harness/runbook.sh"
mkdir -p hosts/publisher/data/g1/publisher-0/data
mount -t tmpfs -o size=8m none hosts/publisher/data/g1/publisher-0/data || fail_harness "cannot mount a tmpfs"
deploy_all
$is_control || cat /dev/zero >hosts/publisher/data/g1/publisher-0/data/filler 2>/dev/null
publish_url added.example || fail_harness "publish failed"
run_publisher_command allow listed-7.example || fail_harness "allow failed"
wait_until 60 has_status listed-7.example not_listed && wait_until 60 has_status added.example listed ||
    fail_harness "generation 1 does not serve the changes"
print_log "the stores have saved version $(get_saved_version a-store-0)"
run_publisher_command versions list
if run_sections "Back up"; then
    blindlist export --config "$(print_node_directory a-store-0)"/g1/nodes/a-store-0/config.toml --seed-file store.seed
    cmp -s store.seed publisher/g1/public/backup.seed || print_log "the backup differs from a store's export"
fi
run_sections "Replace the deployment" Plan "Create the sites"
run_sections "Import the list" || { $is_control && fail_harness "cannot seed generation 2"; report_pass "the export is refused"; }
stop_node user/run/agent
for party in a b; do site=g1 stop_nodes $party; done
run_sections "Start the servers" "Start an agent"
is_answered() { has_status "$1" listed || has_status "$1" not_listed; }
wait_until 40 is_answered added.example && wait_until 40 is_answered listed-7.example || fail_harness "generation 2 does not answer"
check_url added.example
check_url listed-7.example
has_status added.example listed && has_status listed-7.example not_listed && report_pass "generation 2 has both changes"
report_bug "every command succeeded, and generation 2 lacks changes that were saved before the export"
