#!/usr/bin/env bash
# expected-failure: 2044
# seconds: 70
# OPS8, AVA2 (bug 2044): a store that returns with its earlier disk "restarts and refills by itself", and a restore finishes.
# "Restore" runs twice with one seed file. In the second, a-store-0 has its disk from between the two.
# Trigger: a-store-1 has its disk from before the first restore. Control: it takes the seed file.
source "$(dirname "$0")/common.sh"
start_replicas() { for party in a b; do start_nodes $party "$party-store-*"; done && start_nodes publisher; }
has_saved_change() { echo "$1" | run_publisher_command publish --update --timeout 5 /dev/stdin &>>commands.log; }
push_seed() { for party in "$@"; do blindlist init push --dir "$party/g1" --seed "$party/g1/public/first.seed" &>>commands.log || return; done; }
# restore_data NODE: keeps the disk of NODE in the working directory, and gives every node the seed file.
restore_data() {
    stop_nodes a && mv "a/data/g1/$1" "$1"
    for party in publisher a b; do erase_data $party; done
    push_seed publisher a b || fail_harness "cannot push the seed file"
}
return_disk() { rm -r "a/data/g1/$1" && mv "$1" "a/data/g1/$1"; }
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" || fail_harness "cannot create the sites"
send_files publisher publisher-{root,addresses,generation}.toml first.seed
push_seed a b && start_replicas && wait_until 40 has_saved_change first.example && sleep 2 || fail_harness "the first start has failed"
restore_data a-store-1
start_replicas && wait_until 40 has_saved_change second.example && sleep 2 || fail_harness "the first restore has failed"
restore_data a-store-0
return_disk a-store-0
$is_control || return_disk a-store-1
start_replicas
wait_until "${WAIT_SECONDS:-45}" has_saved_change third.example && report_pass "the restore has finished"
for node in publisher-0 {a,b}-store-{0,1,2}; do kill -0 "$(get_node_pid $node)" || fail_harness "$node has exited"; done
print_statuses | grep -E '^(publisher|.-store)' | cut -c -160
report_bug "no version is saved, and no store leaves its history"
