#!/usr/bin/env bash
# OPS3, KEY5 (bug 1064): `init push` can be repeated, and a revocation that is given to one store reaches all nodes.
# Trigger: the connection of an earlier `init push --seed` to that host has stalled, and the operator has ended that
# command. The host's end stays open, as that of sshd does after a network failure. Control: the host's end is closed.
source "$(dirname "$0")/../harness/runbook.sh"
deploy_all
run_sections "Back up" || fail_harness "no backup"
send_files publisher backup.seed
stop_nodes a a-store-0 && rm -r "$(print_data_root a-store-0)"
# Stands for SSH. While the file `stall` exists, the host receives only the request and a part of the seed file.
cat >connect <<END
#!/usr/bin/env bash
[[ -e $work_directory/stall ]] || exec env -C "$work_directory/hosts/\$BLINDLIST_HOST" "\$@"
{ IFS= read -r line; echo "\$line"; head -c 1000; touch $work_directory/stalled; $is_control || sleep 200; } | env -C "$work_directory/hosts/\$BLINDLIST_HOST" "\$@"
END
sed -i "s|^remote_command = .*|remote_command = \"bash $work_directory/connect\"|" a/g1/site.toml
touch stall
blindlist init push --dir a/g1 a-store-0 --seed a/g1/public/backup.seed &>>commands.log &
push_pid=$!
wait_until 20 test -e stalled || fail_harness "the transfer has not started"
sleep 2
kill $push_pid 2>/dev/null
rm stall
blindlist init revoke --dir a/g1 --root-key a/offline/root.toml --host a-1 &>>commands.log || fail_harness "cannot revoke"
timeout 45 blindlist init push --dir a/g1 a-store-0
exit_status=$?
((exit_status == 0)) && report_pass "the host has received the revocation"
((exit_status == 124)) || fail_harness "init push exited with $exit_status"
report_bug "init push has not ended within 45 s"
