#!/usr/bin/env bash
# OPS2 (bug 1222): the unit restarts a node unless its configuration is invalid.
# Trigger: the unit of an empty store starts while `init push --seed` transfers the seed file to it over a slow connection.
# Control: it starts after the transfer.
source "$(dirname "$0")/../harness/runbook.sh"
deploy_all
run_sections "Back up" || fail_harness "no backup"
send_files publisher backup.seed
stop_nodes a a-store-0 && rm -r "$(print_data_root a-store-0)"
# Stands for SSH. The transfer pauses after the first 1,000 bytes of the seed file, until the file `resume` exists.
cat >connect <<END
#!/usr/bin/env bash
{
    IFS= read -r line; echo "\$line"; head -c 1000; touch $work_directory/paused
    until [[ -e $work_directory/resume ]]; do sleep 0.1; done; cat
} | env -C "$work_directory/hosts/\$BLINDLIST_HOST" "\$@"
END
sed -i "s|^remote_command = .*|remote_command = \"bash $work_directory/connect\"|" a/g1/site.toml
blindlist init push --dir a/g1 a-store-0 --seed a/g1/public/backup.seed &>>commands.log &
push_pid=$!
has_partial_file() { [[ $(find "$(print_data_root a-store-0)" -name '*.tmp' 2>/dev/null) ]]; }
wait_until 20 has_partial_file || fail_harness "the transfer has not started"

# Follows Restart=, RestartSec= and RestartPreventExitStatus= of the packaged unit.
final_status=$(sed -n 's/^RestartPreventExitStatus=//p' "$BLINDLIST_SRC/deploy/systemd/blindlist-g1@.service")
run_unit() {
    while true; do
        blindlist node --config "$(print_node_directory a-store-0)"/g1/nodes/a-store-0/config.toml &>>unit.log
        (($? != final_status)) || break
        sleep 1
    done
    touch unit-failed
}
$is_control || { run_unit & sleep 3; }
touch resume
wait $push_pid || fail_harness "init push has failed"
$is_control && { run_unit & }
has_outcome() { [[ -e unit-failed ]] || is_party_ready a; }
wait_until 60 has_outcome || fail_harness "the store neither exits nor gets ready"
[[ -e unit-failed ]] || report_pass "the store runs"
report_bug "the store has exited with $final_status, and stays down after the transfer: $(tail -n 1 unit.log)"
