#!/usr/bin/env bash
# COM5 (bug 2302): "For a second attempt, erase the new generation's data, and then export again."
# Trigger: the site g2 on the host of the publisher is a symbolic link, which the export and the forwarding follow. Control: it is a directory.
# With --returning (bug 2303), the first seed uses an export from before `feeds end-forwarding` and an `allow`, as in bug 2205.
# variant: --returning
source "$(dirname "$0")/common.sh"
# start_replicas: starts only the stores and the publisher, which distribute key statements.
start_replicas() {
    send_files publisher publisher-{root,addresses,generation}.toml first.seed
    for party in a b; do blindlist init push --dir $party/$site --seed $party/$site/public/first.seed && start_nodes $party "$party-store-*"; done
    start_nodes publisher
    wait_until 60 has_readiness $site true
} &>>commands.log
has_readiness() { [[ $(site=$1 get_node_report a-store-1 2>/dev/null | jq .is_ready) == "$2" ]]; }
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" && start_replicas || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan "Create the sites" || fail_harness "cannot create the sites"
$is_control || { mkdir volume && mv publisher/g2 volume/ && ln -s ../volume/g2 publisher/ && ln -s ../publisher/data volume/; }
if [[ " $* " == *" --returning "* ]]; then
    site=g1 run_publisher_command export --feed-state g2/feed-state >export.jsonl 2>>commands.log || fail_harness "the export has failed"
    mv publisher/g2 postponed-g2
    { site=g1 run_publisher_command feeds end-forwarding && site=g1 run_publisher_command allow listed-7.example; } &>>commands.log ||
        fail_harness "the change has failed"
    mv postponed-g2 publisher/g2
    on_host publisher blindlist init seed --dir g2 --export - --feed-state g2/feed-state <export.jsonl >publisher/g2/public/first.seed 2>>commands.log ||
        report_refusal 'repeat `export --feed-state`' "the export is refused"
    run_sections "Start the servers" "Start an agent" || fail_harness "g2 is not ready"
    wait_until 60 has_status listed-8.example listed || fail_harness "the agent of generation 2 does not answer"
    has_status listed-7.example listed || report_pass "generation 2 has the change"
    report_bug "allow exited with 0, but generation 2 lacks the change: $(check_url listed-7.example)"
fi
run_sections "Seed the generation" && erase_data publisher || fail_harness "the first attempt has failed"
run_sections "Seed the generation" || run_sections "Seed the generation" || report_bug "every further attempt fails: $(tail -n 1 commands.log)"
report_pass "the second attempt has succeeded"
