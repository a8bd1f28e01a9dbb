#!/usr/bin/env bash
# OPS3, KEY3 (bug 1102): `init push` can be repeated, and installs the delegation that `init sign` has signed.
# Trigger: in "Rotate online keys", the push after the signature repeats the earlier command, with --rotate.
# Control: it has no --rotate.
source "$(dirname "$0")/../harness/runbook.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
{ blindlist init push --dir publisher/g1 --rotate publisher-0 && sleep 1 && sign_offline publisher; } &>>commands.log ||
    fail_harness "the rotation failed"
push_options=(--rotate)
! $is_control || push_options=()
blindlist init push --dir publisher/g1 "${push_options[@]}" publisher-0 || report_pass "the push is refused"
update_parties &>>commands.log
print_log "update_parties: exit status $?"
sleep 5
echo new.example | run_publisher_command publish --timeout 20 --update /dev/stdin && report_pass "the signed key publishes"
blindlist status --dir publisher/g1
run_sections "Start an agent"
report_bug "the signed key is deleted and the installed one is revoked, so nothing is published"
