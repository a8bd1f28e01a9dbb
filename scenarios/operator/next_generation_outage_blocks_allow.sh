#!/usr/bin/env bash
# PUB13, COM5: while the next generation cannot save, "a change takes effect in the old generation, and the command fails".
# Trigger: operator b has not started generation 2 yet. The first command then holds order_lock for 1800 s, also after its
# caller has timed out, and no later command reaches generation 1. Control: generation 2's publisher is stopped as well.
source "$(dirname "$0")/common.sh"
deploy_all
run_sections 'Raise `max_records`' Plan "Create the sites" "Seed the generation"
send_files publisher publisher-{root,addresses,generation}.toml first.seed
blindlist init push --dir a/g2 --seed a/g2/public/first.seed &>>commands.log && start_nodes a || fail_harness "cannot start operator a"
$is_control || start_nodes publisher
sleep 2
site=g1
for host in listed-1.example listed-2.example listed-2.example; do
    run_publisher_command allow --timeout 10 $host
    print_log "allow $host: exit status $?"
done
record_count=$(run_publisher_command export | wc -l)
((record_count == 4998)) && report_pass "generation 1 has both changes"
((record_count == 4999)) && has_status listed-2.example listed || fail_harness "record_count=$record_count"
report_bug "generation 1 is healthy, but applies no command after the first: $(check_url listed-2.example)"
