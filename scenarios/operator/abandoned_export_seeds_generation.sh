#!/usr/bin/env bash
# COM5 (bug 1500): generation 2 has every change that generation 1 has confirmed, or `init seed` refuses the export.
# Trigger: generation 2 is exported, seeded and abandoned with `feeds end-forwarding`. Generation 1 then confirms an `allow`.
# Generation 2 is created again, and seeded from the export of the first attempt. Control: the export is repeated.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan "Create the sites" "Seed the generation" || fail_harness "g2 is not seeded"
cp publisher/g2/feed-state first.state || fail_harness "the export has no feed state"
rm -rf {publisher,a,b}/{,data/,medium/}g2
site=g1 run_publisher_command feeds end-forwarding &>>commands.log || fail_harness "end-forwarding has failed"
site=g1 run_publisher_command allow listed-7.example &>>commands.log || fail_harness "allow has failed"
run_sections 'Raise `max_records`' Plan "Create the sites" || fail_harness "cannot create the sites again"
if $is_control; then
    run_sections "Seed the generation" || fail_harness "the repeated export has failed"
else
    on_host publisher blindlist init seed --dir g2 --export - --feed-state ../first.state <export.jsonl >first.new 2>>commands.log ||
        report_refusal 'repeat `export --feed-state`' "the export of the first attempt is refused"
    mv first.new publisher/g2/public/first.seed
fi
run_sections "Start the servers" "Start an agent" || fail_harness "g2 is not ready"
wait_until 60 has_status listed-8.example listed || fail_harness "the agent of generation 2 does not answer"
has_status listed-7.example not_listed && report_pass "generation 2 has the change"
has_status listed-7.example listed || fail_harness "the agent does not answer"
report_bug "allow exited with 0, but generation 2 lacks the change: $(check_url listed-7.example)"
