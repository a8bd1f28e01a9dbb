#!/usr/bin/env bash
# KEY5 (bug 1642): a revoked host also loses its keys of other generations, and a root key may come from a backup.
# Trigger: the offline machine is restored from a backup that precedes generation 2. Then host a-1 is revoked with the
# site of generation 1. Control: the offline machine is not restored.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
cp -a a/offline offline-backup
run_sections 'Raise `max_records`' Plan "Create the sites" "Seed the generation" "Start the servers" || fail_harness "g2 is not ready"
store=$(blindlist init nodes --dir a/g2 --host a-1 | grep store)
$is_control || { rm -r a/offline && mv offline-backup a/offline; }
site=g1
page=$BLINDLIST_SRC/docs/keys.md
eval "$(print_block "A stolen key" | sed 's/$/ || fail_harness "the revocation has failed"/')" &>>commands.log
has_readiness() { [[ $(site=$1 get_node_report "$store" 2>/dev/null | jq .is_ready) == "$2" ]]; }
wait_until 20 has_readiness g1 false || fail_harness "the key of generation 1 is not revoked"
wait_until 15 has_readiness g2 false && report_pass "$store of generation 2 is revoked"
has_readiness g2 true || fail_harness "$store of generation 2 does not respond"
site=g2 sign_offline a &>>commands.log && print_log "init sign has renewed the keys of a-1 in generation 2"
report_bug "every command has succeeded, and $store of generation 2 is still ready with its stolen key"
