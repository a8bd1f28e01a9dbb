#!/usr/bin/env bash
# KEY5 (bug 2046, rest of bug 1826): `init push` adopts the newer statement of the other generation, or fails and names the unreadable file.
# Trigger: a revocation is made in the site of generation 2, whose site.toml then gets a syntax error, as from the edit of an address.
# Generation 1 is pushed. Control: the file is valid.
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
run_sections 'Raise `max_records`' Plan "Create the sites" || fail_harness "cannot create the sites"
blindlist init revoke --dir a/g2 --root-key a/offline/root.toml --host a-1 &>>commands.log || fail_harness "the revocation has failed"
$is_control || sed -i "s/\"$network.1.2\"/$network.1.9/" a/g2/site.toml
site=g1
if ! output=$(blindlist init push --dir a/g1 a-store-0 2>&1); then
    [[ $output == *g2/site.toml* ]] || fail_harness "$output"
    report_pass "the push names the damaged file"
fi
reload_nodes a a-store-0
wait_until 10 has_readiness g1 false && report_pass "a-store-1 of generation 1 is revoked"
has_readiness g1 true || fail_harness "a-store-1 does not respond"
report_bug "the push exits with 0, and a-store-1 of generation 1 is still ready with its stolen key"
