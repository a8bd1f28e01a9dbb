#!/usr/bin/env bash
# expected-failure: 2300
# KEY5 (bug 2300): "`init push` fails until a command with the root key has run on that site, which revokes them."
# Generation 2 has another name for the machine of a-1, and the medium has only the revoking site.
# Trigger: that machine has moved to another address in both sites since the last signature of generation 2. Control: it has not moved.
# With --successor it has not moved, and both site files get the address of its successor before the revocation.
# variant: --successor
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
if [[ " $* " == *" --successor "* ]]; then
    # The stores keep running on the stolen machine, whose address only these copies have.
    for name in g1 g2; do copy_site a/$name observer/$name; done
    has_readiness() { [[ $(blindlist status --json --dir "observer/$1" a-store-1 2>/dev/null | jq .nodes[0].report.is_ready) == "$2" ]]; }
fi
$is_control || for site in g1 g2; do
    if [[ " $* " == *" --successor "* ]]; then
        sed -i "s/\"$network.1.2\"/\"$network.1.9\"/" a/$site/site.toml
        continue
    fi
    stop_nodes a a-store-1
    sed -i "s/\"$network.1.2\"/\"$network.1.9\"/" a/$site/site.toml
    { blindlist init push --dir a/$site && send_files a a-addresses.toml && update_parties && start_nodes a a-store-1; } &>>commands.log ||
        fail_harness "cannot move the host in $site"
done
wait_until 40 has_readiness g1 true && wait_until 40 has_readiness g2 true || fail_harness "the moved store is not ready"
rm -r a/medium
site=g1
{
    copy_site a/g1 a/medium/g1 && blindlist init revoke --dir a/medium/g1 --root-key a/offline/root.toml --host a-1 && copy_site a/medium/g1 a/g1
} &>>commands.log || fail_harness "the revocation has failed"
blindlist init push --dir a/g1 a-store-0 &>>commands.log && fail_harness "the first push has succeeded"
sleep 1
site=g2 sign_offline a &>sign.log
print_log "init sign of generation 2: exit status $?; $(grep -i revo sign.log)"
blindlist init push --dir a/g1 a-store-0 &>>commands.log || report_refusal "generation 2" "the push still reports the remaining keys"
reload_nodes a a-store-0
wait_until 20 has_readiness g1 false || fail_harness "the key of generation 1 is not revoked"
wait_until 10 has_readiness g2 false && report_pass "a-store-1 of generation 2 is revoked"
has_readiness g2 true || fail_harness "a-store-1 of generation 2 does not respond"
report_bug "the signature and the push have succeeded, and the stolen machine's store of generation 2 is ready"
