#!/usr/bin/env bash
# KEY2 (bug 1143): the installed key of a node can be renewed.
# Trigger: the site's delegations come from a backup that precedes a rotation, and the host then gets another name.
# Control: the host keeps its name.
source "$(dirname "$0")/../harness/runbook.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
copy_site a/g1 backup
sleep 1
{ blindlist init push --dir a/g1 --rotate --host a-0 && sign_offline a && update_parties; } &>>commands.log ||
    fail_harness "the rotation failed"
cp -r backup/. a/g1
$is_control || sed -i -E 's/^a-0 = /a-renamed = /' a/g1/site.toml
ln -s a-0 hosts/a-renamed
$is_control || grep -q a-renamed a/g1/site.toml || fail_harness "site.toml has no host a-0"
blindlist init push --dir a/g1 &>>commands.log || fail_harness "the push failed"
blindlist init sign --dir a/g1 --root-key a/offline/root.toml >/dev/null && report_pass "the installed keys are renewed"
report_bug "init sign refuses the installed keys of that host, and so renews no key of the site"
