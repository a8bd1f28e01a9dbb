#!/usr/bin/env bash
# KEY4, KEY5, bug 401: a store key that was revoked in generation 1, and that generation's publisher key, work in generation 2
# after "Retire the old generation". --control: generation 2's site revokes both keys too.
source "$(dirname "$(realpath "$0")")/common.sh"
deploy_cluster
deploy_second_generation
blindlist init revoke --dir a/g1 --root-key a/offline/root.toml a-store-0 >>commands.log || fail_harness "revoke failed"
blindlist init push --dir a/g1 a-store-1 &>>commands.log && site=g1 reload_nodes a a-store-1
run_sections operations "Retire the old generation"
accepted_nodes=()
for node in a-store-0 publisher-0; do
    party=${node%%-*}
    key=$(sed -nE 's/^verifying_key = "(.*)"/\1/p' $party/g1/requests/$node.toml)
    ! $is_control || blindlist init revoke --dir $party/g2 --root-key $party/offline/root.toml --key "$key" || fail_harness "revoke failed"
    stop_nodes $party $node && cp -p $party/{g1,g2}/nodes/$node/secret.toml && start_nodes $party $node
    sleep 10
    [[ $(blindlist status --json --dir $party/g2 $node | jq '.nodes[0].report.is_ready') != true ]] || accepted_nodes+=("$node")
done
((${#accepted_nodes[@]} == 0)) || report_bug "generation 2 accepts generation 1's keys of ${accepted_nodes[*]}"
report_pass "generation 2 refuses both keys"
