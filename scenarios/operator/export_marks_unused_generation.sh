#!/usr/bin/env bash
# COM5 (bug 2043, rest of bug 1641): "Seed the generation" seeds the generation that it names, or changes nothing and names the cause.
# The sites of generation 2 have a wrong plan, and are never exported to or started. Generation 3 replaces them.
# Trigger: the site of generation 2 is still on the publisher's host. Control: it is removed.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan "Create the sites" || fail_harness "cannot create generation 2"
run_in_generation_3() { eval "$(print_block "$1" | sed -e 's/g2/g3/g; s/generation=2/generation=3/; s/40000/50000/')" &>>commands.log; }
run_in_generation_3 'Raise `max_records`'
run_sections Plan "Create the sites" || fail_harness "cannot create generation 3"
$is_control && rm -r publisher/g2
site=g1 publish_url before.example >/dev/null || fail_harness "publish has failed before the export"
# The refusal asks to repeat the export.
if run_in_generation_3 "Seed the generation" || run_in_generation_3 "Seed the generation"; then
    run_sections "Start the servers" || fail_harness "g3 is not ready"
    if ! $is_control; then
        site=g1 run_publisher_command export --feed-state g2/feed-state &>>commands.log && report_bug "generation 2 has an export too"
        tail -n 1 commands.log | grep -qF "forwards its changes to generation 3" || fail_harness "the export has failed for another reason"
    fi
    site=g1 publish_url after.example >/dev/null || report_bug "generation 1 confirms no change: $(tail -n 1 commands.log)"
    (($(run_publisher_command export 2>>commands.log | wc -l) == 5002)) || report_bug "generation 3 lacks a change"
    report_pass "generation 3 is seeded, and gets the changes"
fi
refusal=$(tail -n 1 commands.log)
site=g1 publish_url after.example >/dev/null && report_pass "the refused export has changed nothing"
report_bug "init seed fails twice ($refusal), and now every change fails: $(tail -n 1 commands.log)"
