#!/usr/bin/env bash
# Lead: "Replace a machine" revokes nothing, although the host "is lost with its disk and keys". KEY4 documents the rule.
# Control: `init revoke --host a-0` precedes the block.
source "$(dirname "$0")/../harness/runbook.sh"
deploy_all
store=$(blindlist init nodes --dir a/$site --host a-0 | grep store)
cp -p "$(print_secret_file $store)" lost-secret.toml
! $is_control || blindlist init revoke --dir a/$site --root-key a/offline/root.toml --host a-0 || fail_harness "revoke failed"
run_sections "Replace a machine" || fail_harness "the replacement failed"
stop_nodes a $store && cp -p lost-secret.toml "$(print_secret_file $store)" && start_nodes a $store
wait_until 20 is_party_ready a && report_bug "$store votes and vouches with the lost host's key"
report_pass "the lost key is refused"
