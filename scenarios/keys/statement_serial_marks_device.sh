#!/usr/bin/env bash
# expected-failure: 403
# PRI9: operator a tells two devices apart on new links, by the key statement that each held when it was last online.
# It revokes one frontend of each group, leaves them running, and reads their lease_count while each device starts.
# --control: both devices were last online after the statement.
source "$(dirname "$(realpath "$0")")/common.sh"
count_leases() {
    blindlist status --json --dir a/g1 |
        jq '[.nodes[].report | select(.name == "a-frontend-0" or .name == "a-frontend-2") | .details.lease_count] | add'
}
has_lease() { (($(count_leases) > 0)); }
has_statement() { [[ -n $(find "$1/state" -name '*.keys') ]]; }
deploy_cluster
stop_node user/run/agent
for device in first second; do start_agent $device first-client.toml 'state_directory = "state"'; done
for device in first second; do wait_until 40 has_status listed-7.example listed $device || fail_harness "$device does not answer"; done
$is_control || stop_node first/run/agent
{ blindlist init revoke --dir a/g1 --root-key a/offline/root.toml a-frontend-{0,2} && blindlist init push --dir a/g1 a-store-0; } &>>commands.log
reload_nodes a a-store-0
wait_until 60 has_statement second || fail_harness "the statement was not stored"
! $is_control || wait_until 30 has_statement first || fail_harness "the statement was not stored"
stop_node first/run/agent
stop_node second/run/agent
observations=()
for device in second first; do
    wait_until 45 eval '! has_lease' || fail_harness "an earlier lease has not ended"
    start_agent $device $device/client.toml 'state_directory = "state"'
    wait_until 8 has_lease && observations+=(lease) || observations+=(none)
    log "$device on new links: ${observations[-1]}"
    stop_node $device/run/agent
done
[[ ${observations[0]} == "${observations[1]}" ]] || report_bug "operator a distinguishes the devices on new links"
report_pass "both devices look the same"
