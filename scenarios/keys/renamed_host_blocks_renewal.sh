#!/usr/bin/env bash
# KEY2 (bug 1103): the installed key of a node can be renewed.
# Trigger: a key of 365 days is rotated to one of 90, and the node's host then gets another name in site.toml.
# Control: the host keeps its name.
source "$(dirname "$0")/../harness/runbook.sh"
run_sections "Set up the shell" Plan
root_option='--new-root --valid-days 365'
run_sections "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
{ blindlist init push --dir a/g1 --rotate --host a-0 && sign_offline a && update_parties; } &>>commands.log ||
    fail_harness "the rotation failed"
$is_control || sed -i -E 's/^a-0 = /a-renamed = /' a/g1/site.toml
ln -s a-0 hosts/a-renamed
$is_control || grep -q a-renamed a/g1/site.toml || fail_harness "site.toml has no host a-0"
blindlist init push --dir a/g1 &>>commands.log || fail_harness "the push failed"
blindlist init sign --dir a/g1 --root-key a/offline/root.toml >/dev/null && report_pass "the installed keys are renewed"
report_bug "init sign refuses the installed keys of that host, and so renews no key of the site"
