#!/usr/bin/env bash
# KEY4, KEY5: after "A stolen key" and "Replace the stolen key", no key that the host held at the theft is valid.
# Trigger: "Rotate online keys" has stopped after its first command (it awaits the offline machine) when the host is copied.
source "$(dirname "$0")/common.sh"
deploy_all
$is_control || blindlist init push --dir publisher/$site --rotate publisher-0 &>>commands.log || fail_harness "push failed"
cp -a publisher/$site stolen
{   # The two blocks of docs/keys.md, for the publisher's host.
    blindlist init revoke --dir publisher/$site --root-key publisher/offline/root.toml --host publisher &&
        send_files publisher publisher-keys.toml && blindlist init push --dir a/$site a-store-0 && reload_nodes a a-store-0 &&
        blindlist init push --dir publisher/$site --rotate --host publisher && sleep 1 && sign_offline publisher && update_parties
} &>>commands.log || fail_harness "the revocation or the replacement failed"
wait_until 30 is_party_ready publisher && publish_url genuine.example >/dev/null || fail_harness "the new key does not publish"
# The copy receives only public files: the delegation is part of every manifest, and every client fetches the statement.
cp publisher/$site/delegations/publisher-0.toml stolen/delegations/
cp publisher/$site/public/publisher-keys.toml stolen/public/
blindlist init install --dir stolen || report_pass "the new delegation names no copied key"
stop_nodes publisher
start_process thief/run/publisher node --config stolen/nodes/publisher-0/config.toml
sleep 5
echo stolen.example | blindlist publish --config stolen/nodes/publisher-0/config.toml --timeout 60 --update /dev/stdin ||
    report_pass "the copied key does not publish"
wait_until 60 has_status stolen.example listed || fail_harness "the agent does not use the saved version"
report_bug "the replacement has delegated to a key that was copied before the revocation; $(check_url stolen.example)"
