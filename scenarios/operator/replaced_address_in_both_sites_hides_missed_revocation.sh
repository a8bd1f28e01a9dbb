#!/usr/bin/env bash
# KEY5 (bug 2200, regression of the fix of bug 2041): `init push` fails if the offline machine lacked another site and the revocation has missed its keys.
# Generation 2 has another name for the address of a-1, and the medium has only the revoking site.
# Trigger: both site files get the successor's address between the revocation and the push. Control: only that of generation 1 does.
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
print_addresses() { sed -E 's/ a-1$/ a-new/' <<<"$print_addresses_of_g1"; }
run_sections 'Raise `max_records`' Plan
sed -i -E 's/\ba-1\b/a-new/' plan/placement.toml
run_sections "Create the sites" "Seed the generation" && start_replicas || fail_harness "g2 is not ready"
rm -r a/medium
# The store of generation 2 keeps running on the lost machine.
copy_site a/g2 observer/g2
stolen_key=$(sed -nE 's/^verifying_key = "(.*)"/\1/p' a/g2/requests/a-store-1.toml)
site=g1
{
    stop_nodes a --host a-1 && rm -r a/g1/nodes/a-{store,worker,frontend}-1 && copy_site a/g1 a/medium/g1 &&
        blindlist init revoke --dir a/medium/g1 --root-key a/offline/root.toml --host a-1 && copy_site a/medium/g1 a/g1
} &>>commands.log || fail_harness "the revocation has failed"
sed -i "s/\"$network.1.2\"/\"$network.1.9\"/" a/g1/site.toml
$is_control || sed -i "s/\"$network.1.2\"/\"$network.1.9\"/" a/g2/site.toml
blindlist init push --dir a/g1 --host a-1 &>>commands.log || report_refusal "generation 2" "the push reports the remaining keys"
{ sign_offline a && send_files a a-{addresses,directory}.toml && update_parties; } &>>commands.log || fail_harness "cannot replace the host in g1"
site=g2
{
    rm -r a/g2/nodes/a-{store,worker,frontend}-1 && blindlist init push --dir a/g2 --host a-new && sign_offline a &&
        blindlist init push --dir a/g2
} &>>commands.log || report_refusal "revo" "the replacement in generation 2 reports the remaining keys"
is_stolen_store_ready() { [[ $(blindlist status --json --dir observer/g2 a-store-1 2>/dev/null | jq .nodes[0].report.is_ready) == "$1" ]]; }
wait_until 15 is_stolen_store_ready false && report_pass "a-store-1 of generation 2 is revoked"
is_stolen_store_ready true || fail_harness "a-store-1 of generation 2 does not respond"
report_bug "every command has succeeded in both generations, and the lost machine's store of generation 2 is still ready with the key $stolen_key"
