#!/usr/bin/env bash
# COM5, DUR7: generation 2 runs beside generation 1, and a node that finds another generation's files exits and changes nothing.
# Trigger: g2's site.toml gets g1's publisher settings, including filter_directory. Control: each generation has its own.
source "$(dirname "$0")/../harness/runbook.sh"
set_filter_directory() {
    sed -i "1i publisher.filter_directory = \"$work_directory/$1\"" publisher/$site/site.toml
    blindlist init push --dir publisher/$site &>>commands.log
}
run_sections "Set up the shell" Plan "Create the sites"
set_filter_directory www || fail_harness "cannot set filter_directory"
run_sections "Sign the first version" "Start the servers" || fail_harness "generation 1 is not ready"
sleep 2
snapshots=(www/*.snapshot)
run_sections "Replace the deployment" Plan "Create the sites"
if $is_control; then set_filter_directory www-2; else set_filter_directory www; fi
status_timeout=20 run_sections "Import the list" "Start the servers"
is_party_ready publisher && publish_url second.example >/dev/null
site=g1 start_nodes publisher
site=g1 run_sections "Start an agent"
# A signal before the subshell has become the agent would run this script's exit trap there.
wait_until 30 test -S user/agent.sock || fail_harness "the agent has not started"
stop_node user/run/agent
sed -i 's|^filter_source = .*|filter_source = "../www"|' user/agent.toml
start_process user/run/agent agent --config user/agent.toml
get_protection() { curl -s "127.0.4.1:$port/status" | jq -c .details.protection; }
is_protected() { [[ $(get_protection | jq -r .state) == protected ]]; }
wait_until 30 is_protected && report_pass "a new client of generation 1 gets its prefilter"
ls "${snapshots[@]}"
site=g1 is_party_ready publisher && is_party_ready publisher || fail_harness "a publisher is not ready"
report_bug "both publishers are ready, and a new client of generation 1 is $(get_protection)"
