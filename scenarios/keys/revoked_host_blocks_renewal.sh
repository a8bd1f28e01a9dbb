#!/usr/bin/env bash
# KEY2 (bug 1644): the runbook renews the delegations of a party. A stolen host gets new keys only once it is trustworthy again.
# Trigger: host a-1 is revoked and not yet replaced. Control: no host is revoked.
source "$(dirname "$0")/../harness/runbook.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
page=$BLINDLIST_SRC/docs/keys.md
$is_control || run_sections "A stolen key" || fail_harness "the revocation failed"
get_delegation() { get_node_report a-store-0 | jq -c '[.. | .delegation? // empty]'; }
previous_delegation=$(get_delegation)
[[ $previous_delegation != "[]" ]] || fail_harness "the report has no delegation"
sleep 1
run_sections Renew
has_new_delegation() { [[ $(get_delegation) != "$previous_delegation" ]]; }
wait_until 10 has_new_delegation && report_pass "a-store-0 uses a renewed delegation"
report_bug "a-store-0 keeps its previous delegation: $(grep -m 1 '^error' commands.log)"
