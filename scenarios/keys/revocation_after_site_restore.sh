#!/usr/bin/env bash
# expected-failure: 404
# KEY5, OPS5: the master site is restored from a backup that predates one revocation. The next revocation then has the same
# serial. Every command succeeds and key_statement_serials has the printed serial on all nodes, but no node applies it.
# --control: the master site is not restored.
source "$(dirname "$(realpath "$0")")/common.sh"
count_workers() {
    blindlist status --json --dir a/g1 | jq -c '[.nodes[].report.details.responsive_worker_count | numbers] | .[:3]'
}
revoke_node() {
    blindlist init revoke --dir a/g1 --root-key a/offline/root.toml "$1" | tail -n 1
    blindlist init push --dir a/g1 a-store-0 &>>commands.log && reload_nodes a a-store-0
}
deploy_cluster
# The rehearsal's hosts share the master's directory, so only the master's files are copied.
cp -a a/g1/public public-backup
revoke_node a-frontend-0 || fail_harness "the first revocation has failed"
wait_until 20 eval '[[ $(print_serials b/g1) == "[[1001,0,0]]" ]]' || fail_harness "the first revocation has not spread"
$is_control || { rm -r a/g1/public && cp -a public-backup a/g1/public; }
revoke_node a-worker-1 || report_pass "init push reports the conflict"
wait_until 25 eval '[[ $(count_workers) == "[2,2,2]" ]]'
log "serials at operator b: $(print_serials b/g1); responsive workers of each store: $(count_workers)"
grep -h 'ignored the key statement' a/run/g1/*.log
[[ $(count_workers) == "[2,2,2]" ]] || report_bug "the stores keep their links to the revoked a-worker-1"
report_pass "the stores have ended their links to a-worker-1"
