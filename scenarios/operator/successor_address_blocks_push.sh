#!/usr/bin/env bash
# OPS9, KEY5 (bug 2042, regression of the fix of bug 1900): "Replace a machine" succeeds, and asks to revoke no other machine.
# Generation 2 runs a-2's nodes on a further machine, a-3. Host a-0 is lost, and its revocation covers both generations.
# Trigger: generation 1 gives a-0 the address of a-3, where it has no node yet. Control: a-0 gets an unused address.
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
print_addresses() { echo "$print_addresses_of_g1"; echo "$network.1.8 a-3"; }
run_sections 'Raise `max_records`' Plan
sed -i -E 's/\ba-2\b/a-3/' plan/placement.toml
run_sections "Create the sites" "Seed the generation" && start_replicas || fail_harness "g2 is not ready"
for site in g2 g1; do
    stop_nodes a --host a-0
    for node in $(blindlist init nodes --dir a/$site --host a-0); do rm -r "a/$site/nodes/$node"; done
done
blindlist init revoke --dir a/g1 --root-key a/offline/root.toml --host a-0 &>>commands.log || fail_harness "the revocation has failed"
$is_control && address=$network.1.9 || address=$network.1.8
sed -i "s/\"$network.1.1\"/\"$address\"/" a/g1/site.toml
{
    blindlist init push --dir a/g1 --host a-0
    sign_offline a
} &>>commands.log
blindlist init push --dir a/g1 &>push.log && report_pass "the push succeeds"
grep -q "the revocation of host a-3 has missed" push.log || fail_harness "the push has failed for another cause: $(tail -n 3 push.log)"
report_bug "a-3 has never been revoked, but every push fails: $(grep '^error' push.log)"
