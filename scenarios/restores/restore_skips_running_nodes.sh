#!/usr/bin/env bash
# OPS8: the block "Restore" restores a deployment that has lost all data, or reports a failure.
# Trigger: the units have started again on the empty disks before the restore, and the publisher has a feed directory.
source "$(dirname "$0")/../harness/runbook.sh"
mkdir -p hosts/publisher/feeds
seq -f 'feed-%.0f.example' 0 99 >hosts/publisher/feeds/feed.txt
run_sections "Set up the shell" Plan "Create the sites"
printf '[publisher]\nfeed_directory = "../feeds"\n' >>publisher/$site/site.toml
blindlist init push --dir publisher/$site &>>commands.log || fail_harness "cannot set feed_directory"
run_sections "Sign the first version" "Start the servers" "Start an agent"
wait_until 60 has_status feed-7.example listed || fail_harness "the feed is not listed"
run_publisher_command allow feed-3.example &>>commands.log || fail_harness "allow failed"
wait_until 60 has_status feed-3.example not_listed && has_status listed-7.example listed || fail_harness "unexpected list"
run_sections "Back up" || fail_harness "no backup"

for party in publisher a b; do erase_data $party; done
if ! $is_control; then
    for party in publisher a b; do start_nodes $party; done
    sleep 20
fi
: >commands.log
(set -e; eval "$(print_block Restore | sed -E 's/--wait [0-9]+/--wait 60/')") &>>commands.log
exit_status=$?
grep -E 'seed|skip|data|generation' commands.log
if ((exit_status != 0)); then
    $is_control && fail_harness "the restore failed without the trigger"
    report_pass "the restore has reported a failure"
fi
is_restored() { has_status listed-7.example listed && has_status feed-3.example not_listed; }
sleep 25
wait_until 30 is_restored && report_pass "the list and the allowlist are restored"
check_url listed-7.example
check_url feed-3.example
run_publisher_command versions list
report_bug "every command of the restore exited with 0, but the backup's entries and its allowlist are missing"
