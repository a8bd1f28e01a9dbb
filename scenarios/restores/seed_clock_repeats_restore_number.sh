#!/usr/bin/env bash
# ANS5 (bug 1801): a number names one list for ever.
# A deployment is restored twice from its first seed file, and gets another entry after each restore.
# Trigger: the publisher's clock was an hour ahead while `init seed` ran, and is correct afterwards. Control: it was correct.
source "$(dirname "$0")/../harness/runbook.sh"
run_sections "Set up the shell" Plan "Create the sites" || fail_harness "no site"
mount -t tmpfs tmpfs /dev/shm # faketime names its semaphore by the PID.
$is_control && offset=+0 || offset=+1h
print_list | on_host publisher faketime -f $offset blindlist init seed --dir g1 --list - >publisher/g1/public/backup.seed 2>>commands.log ||
    fail_harness "init seed has failed"
cp publisher/g1/public/{backup,first}.seed
run_sections "Start the servers" || fail_harness "g1 is not ready"
serial=128
for host in first.example second.example; do
    restore_options="--discard-later-versions --serial $((serial++))"
    run_sections Restore || fail_harness "the restore has failed"
    publish_url $host >$host.json || fail_harness "publish has failed"
    run_publisher_command export --version "$(jq .version $host.json)" 2>>commands.log | sort | sha256sum >$host.digest
    print_log "$host: $(jq -c '{version, added, record_count}' $host.json) $(<$host.digest)"
done
cmp -s {first,second}.example.digest && fail_harness "the lists are equal"
first_number=$(jq .version first.example.json) second_number=$(jq .version second.example.json)
((second_number > first_number)) && report_pass "the later list has the higher number"
report_bug "version $first_number has first.example, and the later version $second_number has second.example instead"
