#!/usr/bin/env bash
# KEY2, docs/keys.md: "A site ... that comes from a backup regains its revocations from the other copy".
# Trigger: the publisher's master site comes from a backup that precedes "Rotate online keys". Its host is intact.
# --control: the backup follows the rotation.
source "$(dirname "$0")/../harness/runbook.sh"
deploy_all
# admin/g1 is the master site on a new administration machine.
$is_control || copy_site publisher/g1 admin/g1
run_key_sections "Rotate online keys"
publish_host rotated.example >/dev/null || fail_harness "the new key cannot publish"
! $is_control || copy_site publisher/g1 admin/g1

sign_site() { blindlist init sign --dir admin/g1 --root-key publisher/offline/root.toml; }
push_site() { blindlist init push --dir admin/g1 "$@"; }
for attempt in 1 2; do
    print_log "attempt $attempt: sign, push, push --rotate"
    sign_site && push_site && report_pass "the restored site renews the delegations"
    push_site || push_site --rotate publisher-0
done
report_bug '`init sign` requires `init push --rotate`, which requires `init sign`'
