#!/usr/bin/env bash
# OPS8, AVA2, FRE2: one store with an old disk stops neither publications nor lookups.
# Trigger: after a restore, a-store-0 starts with its disk from before the restore, which has higher version numbers.
# freshness_ms is 40 s instead of 10 minutes, so that the expiry of the served version is within the run.
source "$(dirname "$0")/../harness/runbook.sh"
edit_plan() { sed -i -e 's/^freshness_ms = .*/freshness_ms = 40000/' -e 's/^publish_interval_ms = .*/publish_interval_ms = 20000/' plan/spec.toml; }
deploy_all
run_sections "Back up" || fail_harness "no backup"
for index in {1..10}; do publish_url lost-$index.example >/dev/null || fail_harness "publish failed"; done
stop_nodes a a-store-0
cp -a "$(print_data_root a-store-0)" previous-disk
for party in publisher a b; do erase_data $party; done
run_sections Restore || fail_harness "the restore failed"
publish_url restored.example >/dev/null
wait_until 60 has_status restored.example listed || fail_harness "the restored deployment does not answer"

stop_nodes a a-store-0
$is_control || { rm -r "$(print_data_root a-store-0)" && mv previous-disk "$(print_data_root a-store-0)"; }
start_nodes a a-store-0
sleep 5
# The operator notices the store, and erases it.
stop_nodes a a-store-0 2>/dev/null
rm -r "$(print_data_root a-store-0)"
start_nodes a a-store-0
echo later.example | timeout 50 blindlist publish --update /dev/stdin --config publisher/g1/nodes/publisher-0/config.toml
exit_status=$?
print_log "publish: exit status $exit_status"
((exit_status == 0)) && wait_until 40 has_status later.example listed && has_status restored.example listed &&
    report_pass "the deployment publishes and answers"
check_url restored.example
blindlist status --dir b/g1
grep -m 1 ERROR b/run/g1/b-store-0.log
report_bug "one store of operator a has stopped both operators, and erasing it has not helped"
