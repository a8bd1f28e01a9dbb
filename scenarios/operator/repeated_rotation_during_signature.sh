#!/usr/bin/env bash
# OPS3, KEY3 (bug 1144): `init push` can be repeated, and keeps a key that awaits its delegation.
# Trigger: both generations rotate the publisher's key, and no key is stolen. Generation 1 finishes. Generation 2 repeats
# its `init push --rotate` while its medium is at the offline machine. Control: it does not repeat that command.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan "Create the sites" "Seed the generation" "Start the servers" || fail_harness "g2 is not ready"
{
    blindlist init push --dir publisher/g1 --rotate publisher-0 && blindlist init push --dir publisher/g2 --rotate publisher-0 &&
        copy_site publisher/g2 publisher/medium/g2 && sleep 1 && site=g1 sign_offline publisher && site=g1 update_parties
} &>>commands.log || fail_harness "the rotation in g1 failed"
$is_control || blindlist init push --dir publisher/g2 --rotate publisher-0 || report_pass "the push is refused"
sleep 1
{
    blindlist init sign --dir publisher/medium/g2 --root-key publisher/offline/root.toml && copy_site publisher/medium/g2 publisher/g2
} &>>commands.log || fail_harness "the signature in g2 failed"
update_parties &>>commands.log
print_log "update_parties: exit status $?"
sleep 5
echo new.example | run_publisher_command publish --timeout 20 --update /dev/stdin && report_pass "the signed key publishes"
blindlist status --dir publisher/g2
report_bug "the signed key is deleted and the installed one is revoked, so generation 2 publishes nothing"
