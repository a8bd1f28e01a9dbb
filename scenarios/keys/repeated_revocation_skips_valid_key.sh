#!/usr/bin/env bash
# KEY5 (bug 1503): a node loses every key that it has had, and a revocation ends the links to each.
# Trigger: the node's key is copied and then rotated. The offline machine's clock is 100 days ahead at `init revoke`,
# which is repeated once the clock is corrected. Control: the clock is right both times.
source "$(dirname "$0")/../harness/runbook.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
mount -t tmpfs tmpfs /dev/shm # faketime names its semaphore by the PID.
cp "$(print_secret_file a-store-1)" stolen-secret.toml
{ blindlist init push --dir a/g1 --rotate a-store-1 && sleep 1 && sign_offline a && update_parties; } &>>commands.log ||
    fail_harness "the rotation failed"
clock_offset=+100d
$is_control && clock_offset=+0d
for offset in $clock_offset +0d; do
    faketime -f "$offset" blindlist init revoke --dir a/g1 --root-key a/offline/root.toml a-store-1 || fail_harness "the revocation failed"
done
{ blindlist init push --dir a/g1 a-store-0 && reload_nodes a a-store-0; } &>>commands.log || fail_harness "the push failed"
has_readiness() { [[ $(get_node_report a-store-1 2>/dev/null | jq .is_ready) == "$1" ]]; }
wait_until 20 has_readiness false || fail_harness "the store's present key is not revoked"
stop_nodes a a-store-1
cp stolen-secret.toml "$(print_secret_file a-store-1)"
start_nodes a a-store-1
wait_until 20 has_readiness true || report_pass "the copied key is revoked: $(tail -n 1 a/run/g1/a-store-1.log)"
sleep 10
has_readiness true || report_pass "the copied key is revoked after its start"
report_bug "a store with the copied key is ready after a revocation with the right clock"
