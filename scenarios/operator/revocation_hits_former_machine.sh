#!/usr/bin/env bash
# KEY5 (bug 1523): `init revoke --host` revokes the keys of that host, and leaves those of another machine valid.
# Trigger: generation 2 is signed for host a-1, and then moved to the new machine a-new, which creates its own keys.
# Generation 1 stays on a-1. Then a-new is revoked. Control: generation 2 is placed on a-new before its first signature.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan || fail_harness "cannot plan g2"
if $is_control; then
    blindlist init site --dir a/g2 --party a --plan plan --addresses <(print_addresses) --base-port "$port" \
        "${rehearsal_options[@]}" &>>commands.log || fail_harness "cannot create the site"
else
    run_sections "Create the sites" || fail_harness "cannot create the sites"
    erase_host a-1 &>>commands.log
fi
sed -i -e "s/^a-1 = /a-new = /" -e "s/\"$network.1.2\"/\"$network.1.9\"/" a/g2/site.toml
grep -q "^a-new = .*$network.1.9" a/g2/site.toml || fail_harness "the host was not replaced"
{ blindlist init push --dir a/g2 && sleep 1 && sign_offline a; } &>>commands.log || fail_harness "the signature failed"
site=g1
is_party_ready a || fail_harness "g1 is not ready before the revocation"
{
    blindlist init revoke --dir a/g2 --root-key a/offline/root.toml --host a-new && blindlist init push --dir a/g2 a-store-0
} &>>commands.log || fail_harness "the revocation failed"
has_statement() { [[ $(get_node_report a-store-1 | jq '[.. | .key_statement_serials? // empty | .[]] | add > 0') == true ]]; }
wait_until 20 has_statement || fail_harness "the statement has not reached generation 1"
is_unready() { [[ $(get_node_report a-store-1 | jq .is_ready) == false ]]; }
wait_until 10 is_unready || report_pass "the store of generation 1 on a-1 is still ready"
report_bug "the revocation of a-new has stopped the store of generation 1 on a-1: $(blindlist status --dir a/g1 a-store-1 2>&1 | grep a-store-1)"
