#!/usr/bin/env bash
# KEY5 (bug 2201, rest of bug 1901): "`init push` fails until a command with the root key has run on that site, which revokes them."
# Generation 2 has another name for the address of a-1, and the medium has only the revoking site. The operator follows that sentence.
# Trigger: generation 2 is signed, but not yet started, so its site has no trust.toml. Control: it has started.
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
run_sections "Create the sites" "Seed the generation" || fail_harness "g2 is not seeded"
if $is_control; then start_replicas || fail_harness "g2 is not ready"; fi
rm -r a/medium
{
    copy_site a/g1 a/medium/g1 && blindlist init revoke --dir a/medium/g1 --root-key a/offline/root.toml --host a-1 && copy_site a/medium/g1 a/g1
} &>>commands.log || fail_harness "the revocation has failed"
blindlist init push --dir a/g1 a-store-0 &>>commands.log && fail_harness "the first push has succeeded"
sleep 1
sign_offline a &>sign.log
print_log "init sign of generation 2: exit status $?; $(grep -i revo sign.log)"
blindlist init push --dir a/g1 a-store-0 &>>commands.log || report_refusal "generation 2" "the push still reports the remaining keys"
site=g1 reload_nodes a a-store-0
wait_until 20 has_readiness g1 false || fail_harness "the key of generation 1 is not revoked"
key=$(sed -nE 's/^verifying_key = "(.*)"/\1/p' a/g2/requests/a-store-1.toml)
[[ -n $key ]] || fail_harness "a-store-1 of generation 2 has no request"
# A store whose key is revoked cannot start.
! $is_control && grep -q "${key:0:16}" a/g1/public/a-keys.toml && report_pass "the pushed statement revokes that key"
$is_control || start_replicas
wait_until 10 has_readiness g2 false && report_pass "a-store-1 of generation 2 is revoked"
has_readiness g2 true || fail_harness "a-store-1 of generation 2 does not respond"
report_bug "the signature and the push have succeeded, and the stolen machine's store of generation 2 is ready"
