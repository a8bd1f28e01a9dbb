#!/usr/bin/env bash
# KEY5 (bug 1525): `init revoke --host` also revokes the host's keys of other generations.
# Trigger: since the last signature of generation 2 the host has been renamed, has rotated its keys of generation 1, and has been
# renamed again. Control: it is renamed only once.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan "Create the sites" "Seed the generation" "Start the servers" || fail_harness "g2 is not ready"
sed -i "s/^a-1 = /a-new = /" a/g[12]/site.toml
site=g1
{
    blindlist init push --dir a/g1 --rotate --host a-new && sleep 1 && sign_offline a && update_parties
} &>>commands.log || fail_harness "the signature failed"
wait_until 60 is_party_ready a || fail_harness "g1 is not ready after the signature"
host=a-new
$is_control || host=a-final
sed -i "s/^a-new = /$host = /" a/g[12]/site.toml
{
    blindlist init revoke --dir a/g1 --root-key a/offline/root.toml --host "$host" &&
        blindlist init push --dir a/g1 a-store-0 && reload_nodes a a-store-0
} &>>commands.log || fail_harness "the revocation failed"
is_unready() { [[ $(site=$1 get_node_report a-store-1 | jq .is_ready) == false ]]; }
wait_until 20 is_unready g1 || fail_harness "the store of generation 1 is still ready"
wait_until 15 is_unready g2 && report_pass "the store's key of generation 2 is revoked"
[[ $(site=g2 get_node_report a-store-1 | jq .is_ready) == true ]] || fail_harness "the store of generation 2 has no report"
report_bug "the store of generation 2 on the revoked host is ready; $(site=g2 sign_offline a 2>&1 | grep a-store-1)"
