#!/usr/bin/env bash
# KEY4, KEY5 (bug 1142): "Replace the stolen key" discards the keys that the host requested before the revocation.
# Trigger: the host is copied during a rotation in generation 2, and revoked with the site of generation 1. The offline
# machine then signs the waiting request, before "Replace the stolen key" runs in both generations.
# Control: it does not sign that request.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan "Create the sites" "Seed the generation" "Start the servers" || fail_harness "g2 is not ready"
run_sections "Start an agent"
blindlist init push --dir publisher/g2 --rotate publisher-0 &>>commands.log || fail_harness "push failed"
mkdir thief && cp -a publisher/g2 thief/g2
site=g1
{
    blindlist init revoke --dir publisher/g1 --root-key publisher/offline/root.toml --host publisher &&
        send_files publisher publisher-keys.toml && blindlist init push --dir a/g1 a-store-0 && reload_nodes a a-store-0
} &>>commands.log || fail_harness "the revocation failed"
$is_control || site=g2 sign_offline publisher &>>commands.log || report_pass "the waiting request is refused"
for site in g1 g2; do
    { blindlist init push --dir publisher/$site --rotate --host publisher && sleep 1 && sign_offline publisher && update_parties; } \
        &>>commands.log || fail_harness "the replacement in $site failed"
done
wait_until 30 is_party_ready publisher && publish_url genuine.example >/dev/null || fail_harness "the new key does not publish"
# The copy receives no secret file.
cp publisher/g2/delegations/publisher-0.toml thief/g2/delegations/
cp publisher/g2/public/publisher-keys.toml thief/g2/public/
blindlist init install --dir thief/g2 || report_pass "the new delegation names no copied key"
stop_nodes publisher
start_process thief/run/publisher node --config thief/g2/nodes/publisher-0/config.toml
sleep 5
echo stolen.example | blindlist publish --config thief/g2/nodes/publisher-0/config.toml --timeout 60 --update /dev/stdin ||
    report_pass "the copied key does not publish"
wait_until 60 has_status stolen.example listed || fail_harness "the agent does not use the saved version"
report_bug "the replacement has installed and renewed the copied key; $(check_url stolen.example)"
