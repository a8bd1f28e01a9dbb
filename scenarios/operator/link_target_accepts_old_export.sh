#!/usr/bin/env bash
# expected-failure: 2342
# COM5 (bug 2342, rest of bug 2303): `init seed` refuses an export if the old publisher, which leads on that host, has confirmed a change since.
# The site g2 is a symbolic link, and the export precedes `feeds end-forwarding` and an `allow`.
# Trigger: `--dir` names the link's target. Control: it names the link.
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
mkdir volume && mv publisher/g2 volume/ && ln -s ../volume/g2 publisher/ && ln -s ../publisher/data volume/
$is_control && site_path=g2 || site_path=../volume/g2
site=g1 run_publisher_command export --feed-state g2/feed-state >export.jsonl 2>>commands.log || fail_harness "the export has failed"
mv publisher/g2 postponed-g2
{ site=g1 run_publisher_command feeds end-forwarding && site=g1 run_publisher_command allow listed-7.example; } &>>commands.log ||
    fail_harness "the change has failed"
mv postponed-g2 publisher/g2
on_host publisher blindlist init seed --dir $site_path --export - --feed-state g2/feed-state <export.jsonl >publisher/g2/public/first.seed 2>>commands.log ||
    report_refusal 'repeat `export --feed-state`' "the export is refused"
run_sections "Start the servers" "Start an agent" || fail_harness "g2 is not ready"
wait_until 60 has_status listed-8.example listed || fail_harness "the agent of generation 2 does not answer"
has_status listed-7.example listed || report_pass "generation 2 has the change"
report_bug "allow exited with 0, but generation 2 lacks the change: $(check_url listed-7.example)"
