#!/usr/bin/env bash
# KEY5 (bug 1825): `init revoke --host` revokes the keys of that host, and leaves those of another machine valid.
# Trigger: a backup of the site of generation 2 lies beside it. That generation has since exchanged the stores of a-1 and a-2,
# with new keys. Then a-1 is revoked with the site of generation 1. Control: the backup is elsewhere.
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
$is_control || copy_site a/g2 a/g2.backup
sed -i -E '/^a-[12] = /{s/a-store-0/a-store-X/; s/a-store-1/a-store-0/; s/a-store-X/a-store-1/}' a/g2/site.toml
[[ $(blindlist init nodes --dir a/g2 --host a-2) == *a-store-1* ]] || fail_harness "the stores have not moved"
rm -r a/g2/nodes/a-store-[01]
send_files publisher publisher-{root,addresses,generation}.toml
{ blindlist init push --dir a/g2 && sleep 1 && sign_offline a && send_files a a-{addresses,directory}.toml && blindlist init push --dir publisher/g2; } &>>commands.log ||
    fail_harness "the signature has failed"
run_sections "Seed the generation" && start_replicas || fail_harness "g2 is not ready"
site=g1 page=$BLINDLIST_SRC/docs/keys.md run_sections "A stolen key"
is_revoked() { [[ $(get_node_report a-store-0 | jq .is_ready) == false ]]; }
wait_until 20 is_revoked || fail_harness "the store of generation 2 on a-1 is not revoked"
wait_until 5 has_readiness g2 false || report_pass "the store of generation 2 on a-2 is still ready"
report_bug "the revocation of a-1 has also stopped the store on a-2, so generation 2 has no quorum"
