#!/usr/bin/env bash
# KEY5 (bug 1643): a revocation reaches the nodes of its generation, whatever the state of another generation's site.
# Trigger: the key statement in the site of generation 2 is truncated, as by an interrupted copy from the medium. Control: it is whole.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
{ blindlist init revoke --dir a/g1 --root-key a/offline/root.toml a-worker-2 && blindlist init push --dir a/g1 a-store-0; } &>>commands.log ||
    fail_harness "the first revocation failed"
run_sections 'Raise `max_records`' Plan "Create the sites" || fail_harness "cannot create the sites"
[[ -s a/g2/public/a-keys.toml ]] || fail_harness "the site has no statement"
$is_control || truncate -s 100 a/g2/public/a-keys.toml
blindlist init revoke --dir a/g1 --root-key a/offline/root.toml a-store-1 &>>commands.log || fail_harness "the revocation failed"
output=$(blindlist init push --dir a/g1 a-store-0 2>&1)
# The rehearsal's hosts share the master's site, so only the output shows whether the push has reached the host.
[[ $output == *"a-store-0: installed key"* ]] && report_pass "the push has reached the host"
[[ $output == *g2/public/a-keys.toml* ]] || fail_harness "the push has failed for another reason: $output"
report_bug "the push has reached no host: $output"
