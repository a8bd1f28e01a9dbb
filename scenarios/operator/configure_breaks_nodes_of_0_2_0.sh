#!/usr/bin/env bash
# expected-failure: 115
# COM1: a deployment of 0.2.0 upgrades in place, and `link_room_percent` is added only by the operator, at the end.
# Trigger: the changelog's step `init configure` runs while a host still has release 0.2.0, whose worker then restarts.
source "$(dirname "$0")/common.sh"
deploy_release_0_2_0
select_release "$BLINDLIST_BIN"
blindlist rolling-restart --dir publisher/$site --command "$(print_restart_command publisher)" &>>commands.log &&
    blindlist rolling-restart --dir a/$site --host h1 --host h2 --command "$(print_restart_command a)" &>>commands.log ||
    fail_harness "cannot upgrade the publisher and the hosts with frontends"
$is_control || blindlist init configure --dir a/$site || report_pass "init configure has refused the site"
select_release "$(realpath "$BLINDLIST_OLD_BIN")"
restart_nodes a a-worker-2
select_release "$BLINDLIST_BIN"
wait_until 20 is_party_ready a && report_pass "a-worker-2 of release 0.2.0 has restarted"
tail -n 5 a/run/$site/a-worker-2.log | cut -c 1-120
report_bug "a-worker-2 of release 0.2.0 cannot start after init configure"
