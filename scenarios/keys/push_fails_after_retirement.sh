#!/usr/bin/env bash
# OPS1, OPS3: after "Retire the old generation" and the removal of its sites, `init push` of generation 2 succeeds.
# --control: the old sites stay.
source "$(dirname "$(realpath "$0")")/common.sh"
deploy_cluster
deploy_second_generation
run_sections operations "Retire the old generation"
$is_control || rm -r {a,b,publisher}/g1
for party in publisher a b; do
    blindlist init push --dir $party/g2 >>commands.log || report_bug "init push of $party fails, although the runbook has revoked the old keys"
done
report_pass "init push succeeds"
