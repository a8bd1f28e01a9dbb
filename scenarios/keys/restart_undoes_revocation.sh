#!/usr/bin/env bash
# KEY5, KEY8: after a revocation from a restored master site (bug 404), restarts undo the earlier revocation that all nodes had applied.
# --control: the master site is not restored.
source "$(dirname "$0")/../harness/runbook.sh"
revoke_node() {
    blindlist init revoke --dir a/g1 --root-key a/offline/root.toml "$1" >>commands.log || fail_harness "cannot revoke $1"
    blindlist init push --dir a/g1 a-store-{0,1,2} &>>commands.log && reload_nodes a 'a-store-*'
}
count_workers() { blindlist status --json --dir a/g1 | jq '[.nodes[].report.details.responsive_worker_count | numbers] | .[:3] | max'; }
has_worker_count() { [[ $(count_workers) == "$1" ]]; }
deploy_all
cp -a a/g1/public public-backup
revoke_node a-worker-1
wait_until 30 has_worker_count 2 || fail_harness "the first revocation has no effect"
$is_control || { rm -r a/g1/public && cp -a public-backup a/g1/public; }
revoke_node a-frontend-0
for node in a-store-{0,1,2}; do restart_nodes a $node; sleep 4; done
wait_until 20 has_worker_count 3 && report_bug "the restarted stores have links to the revoked a-worker-1 again"
has_worker_count 2 || fail_harness "unexpected worker count $(count_workers)"
report_pass "a-worker-1 stays revoked"
