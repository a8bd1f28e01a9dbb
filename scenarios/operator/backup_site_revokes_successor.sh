#!/usr/bin/env bash
# KEY5 (bug 2203, regression of the fix of bug 1904): `init revoke --host` leaves the keys of another machine valid.
# Generation 2 calls the machine of a-1 a-new, and moves that host to a new machine with new keys. Then a-1 is revoked.
# Trigger: as in bug 1825, a backup of the site of generation 2 from before the move lies beside it. Control: the backup is elsewhere.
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
run_sections "Create the sites" || fail_harness "cannot create the sites"
$is_control || copy_site a/g2 a/g2.backup
rm -r a/g2/nodes/a-{store,worker,frontend}-1
sed -i "s/\"$network.1.2\"/\"$network.1.9\"/" a/g2/site.toml
send_files publisher publisher-{root,addresses,generation}.toml
{ blindlist init push --dir a/g2 && sleep 1 && sign_offline a && send_files a a-{addresses,directory}.toml && blindlist init push --dir publisher/g2; } &>>commands.log ||
    fail_harness "the signature has failed"
run_sections "Seed the generation" && start_replicas || fail_harness "g2 is not ready"
site=g1 page=$BLINDLIST_SRC/docs/keys.md run_sections "A stolen key"
wait_until 20 has_readiness g1 false || fail_harness "the store of generation 1 on a-1 is not revoked"
wait_until 10 has_readiness g2 false || report_pass "the store of generation 2 on the new machine is still ready"
report_bug "the revocation of a-1 has stopped the store on the new machine: $(blindlist status --dir a/g2 a-store-1 2>&1 | grep a-store-1 | head -n 1)"
