#!/bin/bash
# OPS8: after all data is lost, `init push --seed` gives the backup to every store and the publisher.
# Each data directory is a new ext4 file system, so it has only lost+found.
# With --control the data directories do not exist.
source "$(dirname "$0")/../harness/runbook.sh"

deploy_all
publish_url manual.example >/dev/null || fail_harness "publish has failed"
sleep 1
run_sections "Back up"
data_directories=$(ls -d hosts/*/data/$site/{*-store-*,publisher-0}/data)
for party in publisher a b; do erase_data $party; done
$is_control || for directory in $data_directories; do mkdir -p "$directory/lost+found"; done
print_log "a-store-0 has: $(ls -m hosts/*/data/$site/a-store-0/data 2>/dev/null)"

status_timeout=30 run_sections Restore
print_log "the next publication: $(publish_url later.example)"
wait_until 60 has_status later.example listed || fail_harness "the client does not follow"
has_status listed-7.example listed && has_status manual.example listed && report_pass "the backup is restored"
report_bug "the backup is not restored: $(check_url listed-7.example)"
