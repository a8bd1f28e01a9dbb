#!/usr/bin/env bash
# KEY4, KEY5 (bug 1068): `init revoke --host` revokes the keys that the host has had or requested, also in other generations.
# Trigger: "Rotate online keys" of generation 2 awaits the offline machine when the host is copied, and the revocation
# names the site of generation 1. Control: it names the site of generation 2.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan "Create the sites" "Seed the generation" "Start the servers" || fail_harness "g2 is not ready"
run_sections "Start an agent"
blindlist init push --dir publisher/g2 --rotate publisher-0 &>>commands.log || fail_harness "push failed"
mkdir thief && cp -a publisher/g2 thief/g2
site=g1
! $is_control || site=g2
# The two blocks of docs/keys.md for the publisher's host. Both generations need a new key.
{
    blindlist init revoke --dir publisher/$site --root-key publisher/offline/root.toml --host publisher &&
        send_files publisher publisher-keys.toml && blindlist init push --dir a/$site a-store-0 && reload_nodes a a-store-0
} &>>commands.log || fail_harness "the revocation failed"
for site in g1 g2; do
    push_options=(--rotate)
    if [[ $site == g2 && -n ${SKIPS_ROTATION:-} ]] && ! $is_control; then
        # The rotation follows only if the signature is refused.
        blindlist init push --dir publisher/g2 --host publisher &>>commands.log || fail_harness "push failed"
        sleep 1
        output=$(sign_offline publisher 2>&1)
        [[ $output == *"older than a revocation"* ]] || push_options=()
    fi
    { blindlist init push --dir publisher/$site "${push_options[@]}" --host publisher && sleep 1 && sign_offline publisher && update_parties; } \
        &>>commands.log || fail_harness "the replacement in $site failed"
done
wait_until 30 is_party_ready publisher && publish_url genuine.example >/dev/null || fail_harness "the new key does not publish"
# The copy receives only public files: the delegation is part of every manifest, and every client fetches the statement.
cp publisher/g2/delegations/publisher-0.toml thief/g2/delegations/
cp publisher/g2/public/publisher-keys.toml thief/g2/public/
blindlist init install --dir thief/g2 || report_pass "the new delegation names no copied key"
stop_nodes publisher
start_process thief/run/publisher node --config thief/g2/nodes/publisher-0/config.toml
sleep 5
echo stolen.example | blindlist publish --config thief/g2/nodes/publisher-0/config.toml --timeout 60 --update /dev/stdin ||
    report_pass "the copied key does not publish"
wait_until 60 has_status stolen.example listed || fail_harness "the agent does not use the saved version"
report_bug "the replacement has delegated to a key that was copied before the revocation; $(check_url stolen.example)"
