#!/usr/bin/env bash
# KEY2 (bug 1822): until a revoked host has new keys, `init sign` fails for that host, but renews the other nodes.
# Trigger: a-store-1 has rotated its key once, and `init revoke --key` names its present key.
# With --pending, host a-1 has a pending rotation, and is revoked. Control: no rotation.
# variant: --pending
source "$(dirname "$0")/../harness/runbook.sh"
# start_replicas: starts only the stores and the publisher, which distribute key statements.
start_replicas() {
    send_files publisher publisher-{root,addresses,generation}.toml first.seed
    for party in a b; do blindlist init push --dir $party/$site --seed $party/$site/public/first.seed && start_nodes $party "$party-store-*"; done
    start_nodes publisher
    wait_until 60 has_readiness $site true &&
        wait_until 60 blindlist versions newest --config "$(print_node_directory a-store-0)/$site/nodes/a-store-0/config.toml"
} &>>commands.log
has_readiness() { [[ $(site=$1 get_node_report a-store-1 2>/dev/null | jq .is_ready) == "$2" ]]; }
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" && start_replicas || fail_harness "g1 is not ready"
if [[ " $* " == *" --pending "* ]]; then
    $is_control || blindlist init push --dir a/g1 --rotate --host a-1 &>>commands.log || fail_harness "the rotation has failed"
    run_key_sections "A stolen key" || fail_harness "the revocation has failed"
else
    $is_control || { blindlist init push --dir a/g1 --rotate a-store-1 && sleep 1 && sign_offline a && update_parties; } &>>commands.log ||
        fail_harness "the rotation has failed"
    key=$(sed -nE 's/^verifying_key = "(.*)"/\1/p' a/g1/requests/a-store-1.toml)
    { blindlist init revoke --dir a/g1 --root-key a/offline/root.toml --key "$key" && blindlist init push --dir a/g1 a-store-0; } &>>commands.log ||
        fail_harness "the revocation has failed"
fi
get_delegation() { get_node_report a-store-0 | jq -c '[.. | .delegation? // empty]'; }
previous_delegation=$(get_delegation)
[[ $previous_delegation != "[]" ]] || fail_harness "the report has no delegation"
sleep 1
run_key_sections Renew
has_new_delegation() { [[ $(get_delegation) != "$previous_delegation" ]]; }
wait_until 10 has_new_delegation && report_pass "a-store-0 uses a renewed delegation"
report_bug "a-store-0 keeps its previous delegation: $(grep -m 1 '^error' commands.log)"
