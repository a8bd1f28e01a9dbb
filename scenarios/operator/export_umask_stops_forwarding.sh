#!/usr/bin/env bash
# COM5 (bug 2121): a change is confirmed while the publishers of both generations run.
# Trigger: another user than the publisher's exports with umask 077. Control: with umask 022.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan "Create the sites" "Seed the generation" "Start the servers" || fail_harness "g2 is not ready"
site=g1
stop_nodes publisher
# Without these capabilities root is subject to the modes of another user's files.
start_node() { setpriv --bounding-set=-dac_override,-dac_read_search bash -c 'source "$REHEARSAL" && start_node "$@"' bash "$@"; }
start_nodes publisher && wait_until 60 is_party_ready publisher || fail_harness "the publisher of g1 is not ready"
$is_control && mask=022 || mask=077
(umask $mask && run_publisher_command export --feed-state g2/feed-state >export.jsonl 2>>commands.log) || fail_harness "the export has failed"
chown 1:1 publisher/g2/exported || fail_harness "cannot change the owner of the marker"
run_publisher_command allow listed-7.example &>>commands.log || report_bug "allow has failed: $(tail -n 1 commands.log)"
report_pass "both generations have confirmed the change"
