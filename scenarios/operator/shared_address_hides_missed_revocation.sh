#!/usr/bin/env bash
# KEY5 (bug 2202, regression of the fix of bug 2041): `init push` fails if the offline machine lacked another site and the revocation has missed its keys.
# The medium has only the site of generation 1. Generation 2 calls the machine of a-1 a-new.
# Trigger: generation 2 has a second cell, whose host a-new-c1 has the address of a-new. Control: that host has its own address.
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
print_addresses_of_g1=$(print_addresses)
$is_control || print_addresses_of_g1=${print_addresses_of_g1/$network.1.5/$network.1.2}
print_addresses() { sed -E 's/ a-1$/ a-new/; s/ a-1-c1$/ a-new-c1/' <<<"$print_addresses_of_g1"; }
run_sections 'Raise `max_records`' Plan
sed -i -E 's/\ba-1\b/a-new/' plan/placement.toml
run_sections "Create the sites" "Seed the generation" && start_replicas || fail_harness "g2 is not ready"
{
    blindlist init cell 1 --dir a/g2 --addresses <(print_addresses) >>a/g2/site.toml &&
        sed -i 's/^cells = .*/cells = [0, 1]/' a/g2/site.toml && blindlist init push --dir a/g2 && sign_offline a && blindlist init push --dir a/g2
} &>>commands.log || fail_harness "cannot add the cell"
rm -r a/medium
site=g1
{
    copy_site a/g1 a/medium/g1 && blindlist init revoke --dir a/medium/g1 --root-key a/offline/root.toml --host a-1 && copy_site a/medium/g1 a/g1
} &>>commands.log || fail_harness "the revocation has failed"
blindlist init push --dir a/g1 a-store-0 &>>commands.log || report_refusal "generation 2" "the push reports the remaining keys"
reload_nodes a a-store-0
wait_until 20 has_readiness g1 false || fail_harness "the key of generation 1 is not revoked"
wait_until 10 has_readiness g2 false && report_pass "a-store-1 of generation 2 is revoked"
has_readiness g2 true || fail_harness "a-store-1 of generation 2 does not respond"
report_bug "the push has succeeded, and the stolen machine's store of generation 2 is still ready"
