#!/usr/bin/env bash
# KEY5 (bug 2204, regression of the fix of bug 1901): a revocation and a renewal leave the keys of another machine valid.
# Host a-0 is lost, and its revocation covers both generations. Its successor gets a new address. No backup takes part.
# Trigger: before the first push, both site files give the free address of a-0 to the intact host a-1. Control: a-1 gets an unused one.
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
for site in g2 g1; do
    stop_nodes a --host a-0
    for node in $(blindlist init nodes --dir a/$site --host a-0); do rm -r "a/$site/nodes/$node"; done
done
blindlist init revoke --dir a/g1 --root-key a/offline/root.toml --host a-0 &>>commands.log || fail_harness "the revocation has failed"
$is_control && address=$network.1.8 || address=$network.1.1
sed -i -e "s/\"$network.1.1\"/\"$network.1.9\"/" -e "s/\"$network.1.2\"/\"$address\"/" a/g[12]/site.toml
for site in g1 g2; do
    blindlist init push --dir a/$site --host a-0 &>push.log
    print_log "push of $site: exit status $?; $(grep '^error' push.log)"
    sleep 1
    sign_offline a &>sign.log
    print_log "signature of $site: exit status $?; $(grep -i revo sign.log)"
    grep -qE 'signed key|are signed' sign.log || fail_harness "the signature of $site has signed no key"
done
key=$(sed -nE 's/^verifying_key = "(.*)"/\1/p' a/g2/requests/a-store-1.toml)
[[ -n $key ]] && grep -q '^revoked_keys' a/g2/key-ledger.toml || fail_harness "the request or the ledger has another format"
sed -n '/^revoked_keys/,/]/p' a/g2/key-ledger.toml | grep -q "${key:0:16}" || report_pass "the key of a-store-1 in generation 2 is not revoked"
report_bug "a-1 has never been revoked, but the signature of generation 2 has revoked its keys"
