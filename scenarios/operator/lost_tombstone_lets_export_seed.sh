#!/usr/bin/env bash
# COM5 (rest of bug 1803): generation 2 has every change that generation 1 has confirmed, or `init seed` refuses the export.
# Trigger: that of bug 1803, but the publisher of generation 1 loses its disk, and so the tombstone, before `init seed`.
# Control: that publisher only restarts.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan "Create the sites" "Seed the generation" "Start the servers" || fail_harness "g2 is not ready"
erase_data publisher
options=()
if [[ -n $is_export_unconfirmed ]]; then
    options=(--version "$(site=g1 get_saved_version publisher-0)")
    site=g1 stop_nodes publisher
fi
site=g1 run_publisher_command export "${options[@]}" --feed-state g2/feed-state >export.jsonl 2>>commands.log || fail_harness "the export has failed"
if [[ -n $is_export_unconfirmed ]]; then
    site=g1 start_nodes publisher && site=g1 wait_until 60 is_party_ready publisher || fail_harness "the publisher of g1 has not restarted"
fi
start_nodes publisher && wait_until 60 is_party_ready publisher || fail_harness "the publisher of g2 is not ready"
site=g1 run_publisher_command allow listed-7.example &>>commands.log || fail_harness "allow has failed"
for party in publisher a b; do erase_data $party; done
site=g1
if $is_control; then stop_nodes publisher; else erase_data publisher; fi
start_nodes publisher && wait_until 60 is_party_ready publisher || fail_harness "the publisher of g1 is not ready"
site=g2
on_host publisher blindlist init seed --dir g2 --export - --feed-state g2/feed-state <export.jsonl >first.new 2>>commands.log ||
    report_refusal 'repeat `export --feed-state`' "the export is refused"
mv first.new publisher/g2/public/first.seed
run_sections "Start the servers" "Start an agent" || fail_harness "g2 is not ready"
wait_until 60 has_status listed-8.example listed || fail_harness "the agent of generation 2 does not answer"
has_status listed-7.example not_listed && report_pass "generation 2 has the change"
has_status listed-7.example listed || fail_harness "the agent does not answer"
report_bug "allow exited with 0, but generation 2 lacks the change: $(check_url listed-7.example)"
