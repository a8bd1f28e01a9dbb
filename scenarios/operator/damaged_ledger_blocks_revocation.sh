#!/usr/bin/env bash
# KEY5 (bug 1504): a revocation reaches the nodes of its generation, whatever the state of another generation's site.
# Trigger: the ledger in the site of generation 2 is truncated, as by an interrupted copy from the medium. Control: it is whole.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan "Create the sites" || fail_harness "cannot create the sites"
site=g1
ledger_paths=(a/g2/key-ledger*)
[[ -s ${ledger_paths[0]} ]] || fail_harness "the site has no ledger"
$is_control || truncate -s 100 "${ledger_paths[0]}"
blindlist init revoke --dir a/g1 --root-key a/offline/root.toml a-store-1 &>>commands.log || fail_harness "the revocation failed"
output=$(blindlist init push --dir a/g1 a-store-0 2>&1)
# The rehearsal's hosts share the master's site, so only the output shows whether the push has reached the host.
[[ $output == *"a-store-0: installed key"* ]] && report_pass "the push has reached the host"
[[ $output == *key-ledger* ]] || fail_harness "the push has failed for another reason: $output"
report_bug "the push has reached no host: $output"
