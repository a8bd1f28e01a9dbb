#!/usr/bin/env bash
# expected-failure: 404
# KEY4: the publisher's key is replaced and revoked, and its root is later replaced and retired. The host is then restored from
# a backup with the revoked key. An ordinary renewal delegates to that key again without a warning, and revokes its replacement.
# --control: the root is not replaced.
source "$(dirname "$(realpath "$0")")/common.sh"
deploy_cluster
cp -a publisher/g1/nodes nodes-backup
run_sections keys "Rotate online keys"
publish_host first.example >/dev/null || fail_harness "the new key cannot publish"
parties=publisher
$is_control || run_sections keys "Replace a root" "Retire the previous root"
stop_nodes publisher
rm -r publisher/g1/nodes && cp -a nodes-backup publisher/g1/nodes
blindlist init push --dir publisher/g1 &>>commands.log
sign_offline publisher
update_parties &>>commands.log
start_nodes publisher
sleep 2
publish_host revoked-key.example 45 >/dev/null || report_pass "the revoked key cannot publish"
[[ $(grep '^signing_key' publisher/g1/nodes/publisher-0/secret.toml) == "$(grep '^signing_key' nodes-backup/publisher-0/secret.toml)" ]] ||
    report_pass "the publisher has another key"
report_bug "the revoked key has a new delegation and has saved a version"
