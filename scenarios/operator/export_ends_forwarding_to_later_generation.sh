#!/usr/bin/env bash
# COM5 (bug 2120): the export is for the generation that gets the changes.
# Generation 2 has a complete site, but is never seeded. Generation 3 is seeded and runs.
# Trigger: generation 1 is exported again, for a second attempt at generation 3. Control: generation 2 has no node files.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`'
eval "$(print_block "Create the sites" | sed '$d' | sed '1i run_sections Plan')" &>>commands.log || fail_harness "cannot create generation 2"
run_in_generation_3() { eval "$(print_block "$1" | sed -e 's/g2/g3/g; s/generation=2/generation=3/; s/40000/50000/')" &>>commands.log; }
run_in_generation_3 'Raise `max_records`'
run_sections Plan "Create the sites" && run_in_generation_3 "Seed the generation" || fail_harness "g3 is not seeded"
run_sections "Start the servers" || fail_harness "g3 is not ready"
$is_control || blindlist init push --dir publisher/g2 &>>commands.log || fail_harness "the push has failed"
for party in publisher a b; do erase_data $party; done
run_in_generation_3 "Seed the generation" || report_bug "a new export cannot seed generation 3: $(tail -n 1 commands.log)"
run_sections "Start the servers" "Start an agent" || fail_harness "g3 is not ready"
site=g1 publish_url added.example || report_bug "generation 1 confirms no change: $(tail -n 1 commands.log)"
wait_until 60 has_status added.example listed || report_bug "generation 3 lacks the change: $(check_url added.example)"
report_pass "generation 3 has the change"
