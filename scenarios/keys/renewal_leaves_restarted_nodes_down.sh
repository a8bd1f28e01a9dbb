#!/usr/bin/env bash
# KEY2, OPS2: "Renewing also ends the outage that follows an expiry", and "a node restarts after a crash".
# Trigger: two stores of a crash while their delegation is expired. A loop applies the unit's Restart=always and
# RestartPreventExitStatus. Control: they crash after the renewal.
source "$(dirname "$0")/../harness/runbook.sh"
deploy_all
final_statuses=$(sed -n 's/^RestartPreventExitStatus=//p' "$BLINDLIST_SRC/deploy/systemd/blindlist-g1@.service")
supervise_node() {
    while true; do
        start_process a/run/$site/$1 node --config "$(print_node_directory $1)"/$site/nodes/$1/config.toml
        wait $!
        [[ " $final_statuses " != *" $? "* ]] || break
        sleep 1
    done
    rm a/run/$site/$1.pid
}
crash_stores() { for node in a-store-{0,1}; do kill -KILL "$(get_node_pid $node)"; sleep 0.5; supervise_node $node & done; sleep 3; }
{ sign_offline a --not-after $(($(date +%s) + 8)) && send_files a a-directory.toml && update_parties; } &>>commands.log ||
    fail_harness "cannot install the short delegation"
sleep 10
$is_control || crash_stores
run_key_sections Renew
! $is_control || crash_stores
echo new.example | run_publisher_command publish --timeout 30 --update /dev/stdin && report_pass "versions are saved after the renewal"
report_bug "the stores exited with 2 and stay down after the renewal: $(tail -n 1 a/run/$site/a-store-0.log | cut -c 1-100)"
