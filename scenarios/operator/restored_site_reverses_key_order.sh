#!/usr/bin/env bash
# KEY4 (bug 1069): a site from a backup signs no replaced key, and does not keep the master site from renewing.
# Trigger: the backup and the rotation precede the ledger, which starts at the upgrade. The script removes the ledger
# to reach the files of the previous release. Control: the ledger has recorded both keys.
source "$(dirname "$0")/common.sh"
get_signed_key() { blindlist init sign --dir "$1" --root-key a/offline/root.toml | awk '$1 == "a-store-0:" { sub(",", ""); print $4 }'; }
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
mkdir backup && cp -a a/g1 backup/g1
{ blindlist init push --dir a/g1 --rotate a-store-0 && sign_offline a && update_parties; } &>>commands.log ||
    fail_harness "the rotation failed"
$is_control || find a backup -name 'key-ledger*' -delete
installed_key=$(get_signed_key a/g1)
[[ -n $installed_key ]] || fail_harness "the first signature with a ledger failed"
replaced_key=$(get_signed_key backup/g1)
[[ -z $replaced_key ]] && report_pass "the restored site signs no replaced key"
[[ $replaced_key != "$installed_key" ]] || fail_harness "the backup has the installed key"
report_bug "the restored site has renewed $replaced_key; the master site now signs '$(get_signed_key a/g1)', expected $installed_key"
