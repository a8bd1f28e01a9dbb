#!/usr/bin/env bash
# expected-failure: 404
# KEY5, OPS5: a rotation of host a-1 is signed but not yet pushed. "A stolen key" then revokes only the keys that are not
# installed. `status` reports the nodes as revoked, while the keys in their secret.toml stay valid and keep their links.
# --control: no rotation is in progress.
source "$(dirname "$(realpath "$0")")/common.sh"
count_workers() { blindlist status --json --dir a/g1 | jq '.nodes[].report | select(.name == "a-store-0").details.responsive_worker_count'; }
deploy_cluster
$is_control || { blindlist init push --dir a/g1 --rotate --host a-1 && sign_offline a; } &>>commands.log || fail_harness "rotation"
run_sections keys "A stolen key"
wait_until 20 eval '[[ $(print_serials b/g1) == "[[1003,0,0]]" ]]' || log "unexpected serials"
wait_until 20 eval '[[ $(count_workers) == 2 ]]'
print_status a | grep ' a-1 ' | cut -c1-150
log "serials at operator b: $(print_serials b/g1); responsive workers of a-store-0: $(count_workers)"
[[ $(count_workers) == 2 ]] || report_bug "the installed keys of the revoked host a-1 are still accepted"
report_pass "the links to host a-1 have ended"
