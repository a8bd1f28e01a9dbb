#!/usr/bin/env bash
# ANS5 (bug 1640): a number names one list for ever.
# Trigger: generation 2 has served, is abandoned, and is created again from the same plan. Control: the second attempt is generation 3.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_in_next_generation() { eval "$(print_block "$1" | sed -e "s/g2/g$number/g; s/generation=2/generation=$number/")" &>>commands.log; }
# print_answer: creates generation $number, and prints a new agent's answer for listed-7.example as the last line.
print_answer() {
    run_in_next_generation "Replace the deployment"
    run_sections Plan "Create the sites" && run_in_next_generation "Import the list" &&
        run_sections "Start the servers" "Start an agent" && wait_until 60 has_status listed-8.example listed ||
        fail_harness "generation $number does not answer"
    check_url listed-7.example | tee answer.json
    stop_node user/run/agent
}
number=2
print_answer && mv answer.json first.json
for party in publisher a b; do stop_nodes $party; done
rm -rf {publisher,a,b}/{,data/,medium/}g2 user
site=g1 run_publisher_command feeds end-forwarding &>>commands.log || fail_harness "end-forwarding has failed"
site=g1 run_publisher_command allow listed-7.example &>>commands.log || fail_harness "allow has failed"
$is_control && number=3
print_answer
[[ $(jq -r .status first.json answer.json | xargs) == "listed not_listed" ]] || fail_harness "the answers are unexpected"
[[ $(jq .version first.json) != $(jq .version answer.json) ]] && report_pass "the two lists have different numbers"
report_bug "version $(jq .version first.json) has answered both listed and not_listed"
