#!/usr/bin/env bash
# OPS5, COM5: `status --dir SITE` exits with 0 only if all nodes of that site are ready.
# Trigger: generation 2 is created with the base port of generation 1, which is the default of `init site`.
source "$(dirname "$0")/../harness/runbook.sh"
deploy_all
first_port=$port status_timeout=20
run_sections "Replace the deployment"
$is_control || port=$first_port
run_sections Plan "Create the sites" "Import the list" "Start the servers"
sleep 2
running_count=0
for file in a/run/g2/*.pid; do is_running "${file%.pid}" && ((++running_count)); done
blindlist status --dir a/g2 | tail -n 1
exit_status=${PIPESTATUS[0]}
print_log "status: exit status $exit_status; running nodes of a/g2: $running_count of 10"
((exit_status == 0 && running_count < 10)) && report_bug "status reports nodes as ready that do not run"
$is_control && ((exit_status != 0)) && fail_harness "generation 2 is not ready without the trigger"
report_pass "status agrees with the processes"
