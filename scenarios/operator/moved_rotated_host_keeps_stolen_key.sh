#!/usr/bin/env bash
# KEY5 (bug 1905, rest of bugs 1821 and 1823): a revoked host also loses its keys of other generations under its former names.
# Trigger: host a-1 gets a new address in both sites, and in generation 1 also a new name and then new keys. The offline machine has
# generation 2 from its last signature. Control: generation 2 has the new name too, so the push reports the missed keys.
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
for site in g1 g2; do
    stop_nodes a --host a-1
    if $is_control || [[ $site == g1 ]]; then sed -i "s/^a-1 = /a-new = /" a/$site/site.toml; fi
    sed -i "s/\"$network.1.2\"/\"$network.1.9\"/" a/$site/site.toml
    { blindlist init push --dir a/$site && send_files a a-addresses.toml && update_parties && start_nodes a a-store-1; } &>>commands.log ||
        fail_harness "cannot move the host in $site"
done
wait_until 40 has_readiness g1 true && wait_until 40 has_readiness g2 true || fail_harness "the moved store is not ready"
site=g1
{ blindlist init push --dir a/g1 --rotate --host a-new && sleep 1 && sign_offline a && update_parties; } &>>commands.log ||
    fail_harness "the rotation has failed"
{
    copy_site a/g1 a/medium/g1 && blindlist init revoke --dir a/medium/g1 --root-key a/offline/root.toml --host a-new &&
        copy_site a/medium/g1 a/g1
} &>>commands.log || fail_harness "the revocation has failed"
blindlist init push --dir a/g1 a-store-0 &>>commands.log || report_refusal "generation 2" "the push reports the remaining keys"
reload_nodes a a-store-0
wait_until 20 has_readiness g1 false || fail_harness "the key of generation 1 is not revoked"
wait_until 15 has_readiness g2 false && report_pass "a-store-1 of generation 2 is revoked"
has_readiness g2 true || fail_harness "a-store-1 of generation 2 does not respond"
report_bug "every command has succeeded, and a-store-1 of generation 2 is still ready; $(site=g2 sign_offline a 2>&1 | grep a-store-1)"
