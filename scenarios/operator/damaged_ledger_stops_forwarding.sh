#!/usr/bin/env bash
# KEY5 (bug 1820): `init push` also gives a new statement to the other generation.
# Trigger: the ledger in the site of generation 2 is truncated, as in bug 1504, and that generation runs. Control: it is whole.
source "$(dirname "$0")/common.sh"
# start_replicas: starts only the stores and the publisher, which distribute key statements.
start_replicas() {
    send_files publisher publisher-{root,addresses,generation}.toml first.seed
    for party in a b; do blindlist init push --dir $party/$site --seed $party/$site/public/first.seed && start_nodes $party "$party-store-*"; done
    start_nodes publisher
    wait_until 60 has_readiness $site true
} &>>commands.log
has_readiness() { [[ $(site=$1 get_node_report a-store-1 2>/dev/null | jq .is_ready) == "$2" ]]; }
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" && start_replicas || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan "Create the sites" "Seed the generation" && start_replicas || fail_harness "g2 is not ready"
$is_control || truncate -s 100 a/g2/key-ledger.toml
site=g1
page=$BLINDLIST_SRC/docs/keys.md
run_sections "A stolen key"
wait_until 20 has_readiness g1 false || fail_harness "the key of generation 1 is not revoked"
wait_until 15 has_readiness g2 false && report_pass "a-store-1 of generation 2 is revoked"
has_readiness g2 true || fail_harness "a-store-1 of generation 2 does not respond"
report_bug "a-store-1 of generation 2 is still ready with its stolen key: $(grep '^error' commands.log | tail -n 1)"
