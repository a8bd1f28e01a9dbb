#!/usr/bin/env bash
# variant: --second-attempt
# COM5 (bug 2205, rest of bugs 1500 and 1803): generation 2 has every change that generation 1 has confirmed, or `init seed` refuses the export.
# After an export, generation 2 is abandoned: its site is moved off the publisher's host, and `feeds end-forwarding` runs. Generation 1 confirms an `allow`.
# Trigger: the site is moved back, and seeded from that export. Control: the export is repeated.
# With --second-attempt the generation has been seeded once before, so `init seed` compares the export token.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan "Create the sites" || fail_harness "cannot create the sites"
if [[ " $* " == *" --second-attempt "* ]]; then run_sections "Seed the generation" && erase_data publisher || fail_harness "g2 is not seeded"; fi
run_export() { site=g1 run_publisher_command export --feed-state g2/feed-state >export.jsonl 2>>commands.log || fail_harness "the export has failed"; }
run_export
mv publisher/g2 postponed-g2
site=g1 run_publisher_command feeds end-forwarding &>>commands.log || fail_harness "end-forwarding has failed"
site=g1 run_publisher_command allow listed-7.example &>>commands.log || fail_harness "allow has failed"
mv postponed-g2 publisher/g2
if $is_control; then run_export; fi
if ${is_publisher_stopped:-false}; then site=g1 stop_nodes publisher; fi
on_host publisher blindlist init seed --dir g2 --export - --feed-state g2/feed-state <export.jsonl >first.new 2>>commands.log ||
    report_refusal 'repeat `export --feed-state`' "the export is refused"
mv first.new publisher/g2/public/first.seed
run_sections "Start the servers" "Start an agent" || fail_harness "g2 is not ready"
wait_until 60 has_status listed-8.example listed || fail_harness "the agent of generation 2 does not answer"
has_status listed-7.example not_listed && report_pass "generation 2 has the change"
has_status listed-7.example listed || fail_harness "the agent does not answer"
report_bug "allow exited with 0, but generation 2 lacks the change: $(check_url listed-7.example)"
