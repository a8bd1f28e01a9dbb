#!/usr/bin/env bash
# COM5 (bug 1641): from the export on, the old publisher confirms a change only once the next generation has saved it too.
# Generation 2 is never seeded, because its site lacks the operators' files. Generation 3 is seeded and runs.
# Trigger: `init push` runs once more for the site of generation 2, which now has those files. Control: it does not.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`'
eval "$(print_block "Create the sites" | sed '$d' | sed '1i run_sections Plan')" &>>commands.log || fail_harness "cannot create generation 2"
run_in_generation_3() { eval "$(print_block "$1" | sed -e 's/g2/g3/g; s/generation=2/generation=3/; s/40000/50000/')" &>>commands.log; }
run_in_generation_3 'Raise `max_records`'
run_sections Plan "Create the sites" && run_in_generation_3 "Seed the generation" || fail_harness "g3 is not seeded"
run_sections "Start the servers" "Start an agent" || fail_harness "g3 is not ready"
$is_control || blindlist init push --dir publisher/g2 &>>commands.log || fail_harness "the push has failed"
site=g1 publish_url added.example || report_pass "the change is not confirmed"
site=g3 publish_url marker.example || fail_harness "generation 3 saves no version"
wait_until 60 has_status marker.example listed || fail_harness "the agent of generation 3 does not answer"
has_status added.example listed && report_pass "generation 3 has the change"
has_status added.example not_listed || fail_harness "the agent does not answer"
report_bug "publish exited with 0, but generation 3 lacks the change: $(check_url added.example)"
