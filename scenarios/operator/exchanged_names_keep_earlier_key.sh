#!/usr/bin/env bash
# KEY5 (bug 1904): a host loses its keys of other generations wherever a site beside this one has its address, also earlier ones.
# Trigger: generation 2 gives the name a-2 to the address of a-1, and a-new to that of a-2. Its store there has rotated its key, and the
# thief has the earlier one, which has not expired. Control: generation 2 calls those addresses a-new and a-2.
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
addresses_of_g1=$(print_addresses)
run_sections 'Raise `max_records`' Plan
$is_control && renaming='s/\ba-1\b/a-new/' || renaming='s/\ba-2\b/a-new/; s/\ba-1\b/a-2/'
print_addresses() { sed -E "/-c1/!{$renaming}" <<<"$addresses_of_g1"; }
sed -i -E "$renaming" plan/placement.toml
run_sections "Create the sites" "Seed the generation" && start_replicas || fail_harness "g2 is not ready"
# The store is not reloaded, so it keeps using the earlier key, as the thief would.
{ blindlist init push --dir a/g2 --rotate a-store-1 && sleep 1 && sign_offline a; } &>>commands.log || fail_harness "the rotation has failed"
site=g1 page=$BLINDLIST_SRC/docs/keys.md run_sections "A stolen key" || fail_harness "the revocation has failed"
! grep '^error' commands.log || fail_harness "a command has failed"
wait_until 20 has_readiness g1 false || fail_harness "the key of generation 1 is not revoked"
wait_until 15 has_readiness g2 false && report_pass "the earlier key of a-store-1 in generation 2 is revoked"
has_readiness g2 true || fail_harness "a-store-1 of generation 2 does not respond"
report_bug "every command has succeeded, and a-store-1 of generation 2 is still ready with its earlier key"
