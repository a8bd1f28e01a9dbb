#!/usr/bin/env bash
# OPS7, COM1: `rolling-restart` exits with 0 only if "every host has restarted".
# Trigger: the first status query of the only publisher fails, while the publisher runs.
source "$(dirname "$0")/../harness/runbook.sh"
deploy_all
previous_pid=$(get_node_pid publisher-0)
$is_control || block_status_queries publisher-0
(sleep 3; unblock_status_queries) &
blindlist rolling-restart --dir publisher/$site --timeout 30 --command "$(print_restart_command publisher)"
exit_status=$?
current_pid=$(get_node_pid publisher-0)
print_log "rolling-restart: exit status $exit_status; pid of publisher-0 $previous_pid before and $current_pid after"
((exit_status == 0 && previous_pid == current_pid)) && report_bug "exit status 0, but publisher-0 has not restarted"
$is_control && ((exit_status != 0)) && fail_harness "rolling-restart failed without the trigger"
report_pass "publisher-0 has restarted, or the command has reported a failure"
