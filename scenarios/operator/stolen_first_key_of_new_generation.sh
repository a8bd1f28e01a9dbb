#!/usr/bin/env bash
# KEY4, KEY5 (bug 1101): "Replace the stolen key" discards the keys that the host requested before the revocation.
# Trigger: the publisher's host is copied while the first key of generation 2 awaits the offline machine.
# Control: the copy precedes that key.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan
mkdir -p thief/g2
for party in publisher a b; do
    blindlist init site --dir $party/g2 --party $party --plan plan --addresses <(print_addresses) --base-port "$port" \
        "${rehearsal_options[@]}" &>>commands.log || fail_harness "cannot create $party/g2"
    if [[ $party == publisher ]] && $is_control; then cp -a publisher/g2 thief; fi
    blindlist init push --dir $party/g2 &>>commands.log || fail_harness "cannot push $party/g2"
done
$is_control || cp -a publisher/g2 thief
# The two blocks of docs/keys.md for the publisher's host, the second one in each generation.
site=g1
{
    blindlist init revoke --dir publisher/g1 --root-key publisher/offline/root.toml --host publisher &&
        send_files publisher publisher-keys.toml && blindlist init push --dir a/g1 a-store-0 && reload_nodes a a-store-0 &&
        blindlist init push --dir publisher/g1 --rotate --host publisher && sleep 1 && sign_offline publisher && update_parties
} &>>commands.log || fail_harness "the replacement in g1 failed"
site=g2
blindlist init push --dir publisher/g2 --rotate --host publisher &>>commands.log || fail_harness "the rotation in g2 failed"
# The remainder of "Create the sites".
{
    for party in publisher a b; do sign_offline $party; done
    for party in a b; do send_files $party $party-{root,addresses,directory}.toml; done
    blindlist init push --dir publisher/g2
} &>>commands.log || fail_harness "cannot sign g2"
run_sections "Seed the generation" "Start the servers" || fail_harness "g2 is not ready"
run_sections "Start an agent"
publish_url genuine.example >/dev/null || fail_harness "the new key does not publish"
# The copy receives no secret file.
copy_site publisher/g2 thief/g2
blindlist init install --dir thief/g2 || report_pass "the new delegation names no copied key"
stop_nodes publisher
start_process thief/run/publisher node --config thief/g2/nodes/publisher-0/config.toml
sleep 5
echo stolen.example | blindlist publish --config thief/g2/nodes/publisher-0/config.toml --timeout 60 --update /dev/stdin ||
    report_pass "the copied key does not publish"
wait_until 60 has_status stolen.example listed || fail_harness "the agent does not use the saved version"
report_bug "the replacement has delegated to a key that was copied before the revocation; $(check_url stolen.example)"
