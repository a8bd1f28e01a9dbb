#!/usr/bin/env bash
# OPS8, OPS3: an intact seed file restores the deployment, and `init push` can be repeated.
# Trigger: the first attempt uses a truncated copy of the backup. The publisher's key has been rotated once.
source "$(dirname "$0")/../harness/runbook.sh"
deploy_all
run_key_sections "Rotate online keys"
publish_url saved.example >/dev/null || fail_harness "publish failed"
run_sections "Back up" || fail_harness "no backup"
cp publisher/g1/public/backup.seed intact.seed
for party in publisher a b; do erase_data $party; done

if ! $is_control; then
    truncate -s -100 publisher/g1/public/backup.seed
    blindlist init push --dir publisher/g1 --seed publisher/g1/public/backup.seed &>>commands.log
    print_log "init push with the truncated backup: exit status $?"
    status_timeout=2 run_sections Restore
    for party in publisher a b; do stop_nodes $party 2>/dev/null; done
    cp intact.seed publisher/g1/public/backup.seed
fi
status_timeout=20 run_sections Restore
is_party_ready publisher && wait_until 40 has_status saved.example listed && report_pass "the intact backup is restored"
tail -n 1 publisher/run/g1/publisher-0.log
ls -l intact.seed publisher/data/g1/publisher-0/data
report_bug "init push exited with 0 and left the truncated seed file, so the publisher cannot start"
