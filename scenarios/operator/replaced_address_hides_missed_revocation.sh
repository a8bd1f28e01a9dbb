#!/usr/bin/env bash
# KEY5 (bug 2041, rest of bug 1900): `init push` fails if the offline machine lacked another site and the revocation has missed its keys.
# Generation 2 has another name for the address of a-1, and the medium has only the revoking site.
# Trigger: as in "Replace a machine", site.toml gets the successor's address between the revocation and the push. Control: it does not.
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
site=g1
{
    stop_nodes a --host a-1 && rm -r a/g1/nodes/a-{store,worker,frontend}-1 && copy_site a/g1 a/medium/g1 && blindlist init revoke --dir a/medium/g1 --root-key a/offline/root.toml --host a-1 &&
        copy_site a/medium/g1 a/g1
} &>>commands.log || fail_harness "the revocation has failed"
$is_control || sed -i "s/\"$network.1.2\"/\"$network.1.9\"/" a/g1/site.toml
blindlist init push --dir a/g1 --host a-1 &>>commands.log || report_refusal "generation 2" "the push reports the remaining keys"
{ sign_offline a && send_files a a-{addresses,directory}.toml; } &>>commands.log || fail_harness "cannot sign the new keys"
update_parties &>>commands.log || fail_harness "the update has failed"
wait_until 15 has_readiness g2 false && report_pass "a-store-1 of generation 2 is revoked"
has_readiness g2 true || fail_harness "a-store-1 of generation 2 does not respond"
report_bug "every command has succeeded, and the lost machine's store of generation 2 is still ready; $(site=g2 sign_offline a 2>&1 | grep a-store-1)"
