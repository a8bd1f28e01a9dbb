#!/usr/bin/env bash
# KEY5 (bug 1901, rest of bug 1823): `init push` fails if the offline machine lacked the other site and the revocation has missed its keys.
# Trigger: that of bug 1823, but generation 2 is renewed between the revocation and the push. Control: no renewal.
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
cp -a a/offline offline-backup
run_sections 'Raise `max_records`' Plan "Create the sites" "Seed the generation" && start_replicas || fail_harness "g2 is not ready"
rm -r a/medium a/offline && mv offline-backup a/offline
site=g1
{
    copy_site a/g1 a/medium/g1 && blindlist init revoke --dir a/medium/g1 --root-key a/offline/root.toml --host a-1 &&
        copy_site a/medium/g1 a/g1
} &>>commands.log || fail_harness "the revocation has failed"
$is_control || site=g2 sign_offline a &>>commands.log || report_refusal a-store-1 "the signature reports the remaining keys"
blindlist init push --dir a/g1 a-store-0 &>>commands.log || report_refusal "generation 2" "the push reports the remaining keys"
reload_nodes a a-store-0
wait_until 20 has_readiness g1 false || fail_harness "the key of generation 1 is not revoked"
wait_until 15 has_readiness g2 false && report_pass "a-store-1 of generation 2 is revoked"
has_readiness g2 true || fail_harness "a-store-1 of generation 2 does not respond"
report_bug "every command has succeeded, and a-store-1 of generation 2 is still ready; $(site=g2 sign_offline a 2>&1 | grep a-store-1)"
