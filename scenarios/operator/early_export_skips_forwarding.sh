#!/usr/bin/env bash
# COM5 (bug 1225): from the export on, generation 1 confirms a change only once generation 2 has saved it too.
# Trigger: the publisher's last `init push` of "Create the sites" precedes the operators' files, so it creates only keys and
# exits with 0. The export then succeeds, and `init seed` fails. `allow` runs before the push and `init seed` are repeated.
# Control: the files arrive before that push.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan
send_operator_files() { for party in a b; do send_files $party $party-{root,addresses,directory}.toml; done; }
sign_seed() {
    on_host publisher blindlist init seed --dir g2 --export - --feed-state g2/feed-state <export.jsonl >first.new &&
        mv first.new publisher/g2/public/first.seed
}
eval "$(print_block "Create the sites" | sed '/^done/q')" &>>commands.log || fail_harness "cannot create the sites"
$is_control && send_operator_files
blindlist init push --dir publisher/g2 &>>commands.log || fail_harness "the push has failed"
run_sections "Seed the generation"
[[ -s export.jsonl ]] || fail_harness "the export has failed"
site=g1 run_publisher_command allow listed-7.example &>>commands.log ||
    report_refusal "but the next one has not confirmed it" "the change is not confirmed"
send_operator_files
blindlist init push --dir publisher/g2 &>>commands.log || fail_harness "the repeated push has failed"
sign_seed 2>>commands.log || report_refusal "before generation 1 had recorded generation 2" "the outdated export is refused"
run_sections "Start the servers" "Start an agent" || fail_harness "g2 is not ready"
wait_until 60 has_status listed-8.example listed || fail_harness "the agent of generation 2 does not answer"
has_status listed-7.example not_listed && report_pass "generation 2 has the change"
has_status listed-7.example listed || fail_harness "the agent does not answer"
report_bug "allow exited with 0 after the export, but generation 2 lacks the change: $(check_url listed-7.example)"
