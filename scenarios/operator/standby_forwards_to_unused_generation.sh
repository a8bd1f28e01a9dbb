#!/usr/bin/env bash
# COM5 (bug 2224, rest of bugs 2043 and 2120): after a failover, the changes still reach the generation that was exported to.
# Generation 2 is configured, but never exported to or started. Generation 3 is seeded and runs. The standby has its own host.
# Trigger: the site of generation 2 is still on both hosts. Control: it is removed.
source "$(dirname "$0")/common.sh"
create_sites() {
    rm -rf plan && run_sections Plan
    sed -i 's/^publisher_count = 1/publisher_count = 2/' plan/spec.toml
    printf '[hosts.standby]\naddress = "127.0.3.2"\nprocesses = ["publisher-1"]\n' >>plan/placement.toml
    run_sections "Create the sites"
}
start_servers() {
    eval "$(print_block "Start the servers" | sed 's/start_nodes $party/start_party $party/; s/--wait 120/--wait 60/; $s/publisher a b/a b/')" &>>commands.log
}
start_party() { if [[ $1 == publisher ]]; then start_nodes publisher publisher-0; else start_nodes "$1"; fi; }
run_in_generation_3() { eval "$(print_block "$1" | sed -e 's/g2/g3/g; s/generation=2/generation=3/; s/40000/50000/')" &>>commands.log; }
# publish_on_host HOST NODE URL
publish_on_host() { echo "$3" | on_host "$1" blindlist publish --config "g1/nodes/$2/config.toml" --update /dev/stdin &>>commands.log; }
is_leader() { blindlist status --json --dir "publisher/$1" "$2" | jq -e '[.. | .is_leader? // empty] | any' >/dev/null; }

mkdir standby
run_sections "Set up the shell"
create_sites && run_sections "Sign the first version" && start_servers || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' && create_sites || fail_harness "cannot create generation 2"
run_in_generation_3 'Raise `max_records`'
create_sites || fail_harness "cannot create generation 3"
$is_control && rm -r {publisher,standby}/g2
run_in_generation_3 "Seed the generation" && start_servers || fail_harness "g3 is not ready"
wait_until 30 publish_on_host publisher publisher-0 before.example || fail_harness "publish has failed before the failover"
for site in g1 g3; do
    stop_nodes publisher publisher-0
    start_node "standby/run/$site/publisher-1" "standby/$site/nodes/publisher-1/config.toml"
    wait_until 60 is_leader $site publisher-1 || fail_harness "the standby of $site does not lead"
done
wait_until 10 publish_on_host standby publisher-1 after.example && report_pass "both generations have confirmed the change"
print_log "on the standby: $(tail -n 1 commands.log)"
for site in g1 g3; do
    stop_node "standby/run/$site/publisher-1"
    start_nodes publisher publisher-0
    wait_until 60 is_leader $site publisher-0 || fail_harness "publisher-0 of $site does not lead"
done
publish_on_host publisher publisher-0 later.example && print_log "publisher-0 confirms changes again" || print_log "on publisher-0: $(tail -n 1 commands.log)"
report_bug "no change is confirmed after the failover, and generation 3 has $(run_publisher_command export 2>>commands.log | wc -l) of 5003 records"
