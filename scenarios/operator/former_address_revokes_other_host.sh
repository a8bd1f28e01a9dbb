#!/usr/bin/env bash
# expected-failure: 2301
# KEY5 (bug 2301): a revocation and a renewal leave the keys of another machine valid.
# Both generations use the same host names. a-0 is revoked with a medium that has only generation 1, and generation 2 is then signed.
# Trigger: since the last signature a-1 has moved to a new address, and a-0 to the former one of a-1. Control: a-0 gets an unused one.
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
run_sections 'Raise `max_records`' Plan "Create the sites" "Seed the generation" && start_replicas || fail_harness "g2 is not ready"
$is_control && address=$network.1.8 || address=$network.1.2
for site in g1 g2; do
    stop_nodes a a-store-1 a-store-2
    sed -i -e "s/\"$network.1.2\"/\"$network.1.9\"/" -e "s/\"$network.1.1\"/\"$address\"/" a/$site/site.toml
    { blindlist init push --dir a/$site && send_files a a-addresses.toml && update_parties && start_nodes a a-store-1 a-store-2; } &>>commands.log ||
        fail_harness "cannot move the hosts in $site"
done
wait_until 40 has_readiness g1 true && wait_until 40 has_readiness g2 true || fail_harness "the moved store is not ready"
rm -r a/medium
{
    copy_site a/g1 a/medium/g1 && blindlist init revoke --dir a/medium/g1 --root-key a/offline/root.toml --host a-0 && copy_site a/medium/g1 a/g1
} &>>commands.log || fail_harness "the revocation has failed"
blindlist init push --dir a/g1 a-store-0 &>push.log
print_log "push of generation 1: exit status $?; $(grep '^error' push.log)"
sign_offline a &>sign.log
print_log "init sign of generation 2: exit status $?; $(grep -i revo sign.log)"
{ blindlist init push --dir a/g2 a-store-0 && reload_nodes a a-store-0; } &>>commands.log || fail_harness "the push has failed"
wait_until 10 has_readiness g2 false || report_pass "a-store-1 of generation 2 is still ready"
report_bug "a-1 has never been revoked: $(blindlist status --dir a/g2 a-store-1 2>&1 | grep a-store-1 | head -n 1)"
