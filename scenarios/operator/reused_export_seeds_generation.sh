#!/usr/bin/env bash
# COM5 (bug 1645): generation 2 has every change that generation 1 has confirmed, or `init seed` refuses the export.
# Trigger: both generations confirm an `allow`. The data of generation 2 is then erased for a second attempt with the same
# sites, which is seeded from the export of the first attempt. Control: the export is repeated.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan "Create the sites" "Seed the generation" "Start the servers" || fail_harness "g2 is not ready"
site=g1 run_publisher_command allow listed-7.example &>>commands.log || fail_harness "allow has failed"
for party in publisher a b; do erase_data $party; done
if $is_control; then
    run_sections "Seed the generation" || fail_harness "the repeated export has failed"
else
    on_host publisher blindlist init seed --dir g2 --export - --feed-state g2/feed-state <export.jsonl >first.new 2>>commands.log ||
        report_refusal 'repeat `export --feed-state`' "the export of the first attempt is refused"
    mv first.new publisher/g2/public/first.seed
fi
run_sections "Start the servers" "Start an agent" || fail_harness "g2 is not ready"
wait_until 60 has_status listed-8.example listed || fail_harness "the agent of generation 2 does not answer"
has_status listed-7.example not_listed && report_pass "generation 2 has the change"
has_status listed-7.example listed || fail_harness "the agent does not answer"
report_bug "allow exited with 0, but generation 2 lacks the change: $(check_url listed-7.example)"
