#!/usr/bin/env bash
# KEY2 (bug 1423): `init push` installs the delegations that `init sign` has signed.
# Trigger: a rotation starts while the medium with a renewal is at the offline machine. Control: no rotation starts.
source "$(dirname "$0")/../harness/runbook.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
get_delegation() { get_node_report a-store-0 | jq -c '[.. | .delegation? // empty]'; }
previous_delegation=$(get_delegation)
[[ $previous_delegation != "[]" ]] || fail_harness "the report has no delegation"
copy_site a/g1 a/medium/g1
$is_control || blindlist init push --dir a/g1 --rotate a-store-0 &>>commands.log || fail_harness "the rotation failed"
sleep 1
{
    blindlist init sign --dir a/medium/g1 --root-key a/offline/root.toml --valid-days 100 && copy_site a/medium/g1 a/g1 &&
        blindlist init push --dir a/g1 && reload_nodes a
} &>>commands.log || fail_harness "the renewal failed"
has_new_delegation() { [[ $(get_delegation) != "$previous_delegation" ]]; }
wait_until 10 has_new_delegation && report_pass "the node uses the renewed delegation"
report_bug "every command of the renewal has succeeded, and a-store-0 keeps its previous delegation"
