#!/usr/bin/env bash
# KEY4, KEY5 (bug 1420): after `init revoke --host`, `init sign` delegates to no key that the host had before, in any generation.
# Trigger: the publisher's delegation of generation 2 has expired when the host is revoked with the site of generation 1.
# Generation 2 is then renewed. Control: that delegation is still valid.
# RESTORES_ROOT=true replaces the trigger: the host has requested a key in generation 2, and the offline machine is
# restored from a backup after the revocation. Its control has no restore.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
run_sections 'Raise `max_records`' Plan
if [[ -z ${RESTORES_ROOT:-} ]] && ! $is_control; then
    # Stands for 90 days without a renewal: the first delegation of the publisher expires 20 s after its signature.
    mount -t tmpfs tmpfs /dev/shm # faketime names its semaphore by the PID.
    eval "original_$(declare -f sign_offline)"
    sign_offline() {
        [[ $1 == publisher ]] || { original_sign_offline "$@"; return; }
        copy_site "$1/$site" "$1/medium/$site"
        faketime -f "-$((90 * 86400 - 20))" blindlist init sign --dir "$1/medium/$site" --root-key "$1/offline/root.toml"
        copy_site "$1/medium/$site" "$1/$site"
    }
    expiry_seconds=$((SECONDS + 25))
fi
run_sections "Create the sites" "Seed the generation" "Start the servers" || fail_harness "g2 is not ready"
run_sections "Start an agent"
if [[ -n ${RESTORES_ROOT:-} ]]; then
    blindlist init push --dir publisher/g2 --rotate publisher-0 &>>commands.log || fail_harness "push failed"
    cp -a publisher/offline offline-backup
elif ! $is_control; then
    eval "$(declare -f original_sign_offline | sed '1s/original_//')"
    while ((SECONDS < expiry_seconds)); do sleep 1; done
fi
mkdir thief && cp -a publisher/g2 thief/g2
site=g1
{
    blindlist init revoke --dir publisher/g1 --root-key publisher/offline/root.toml --host publisher &&
        send_files publisher publisher-keys.toml && blindlist init push --dir a/g1 a-store-0 && reload_nodes a a-store-0 &&
        blindlist init push --dir publisher/g1 --rotate --host publisher && sleep 1 && sign_offline publisher && update_parties
} &>>commands.log || fail_harness "the replacement in g1 failed"
if [[ -n ${RESTORES_ROOT:-} ]] && ! $is_control; then rm -r publisher/offline && cp -a offline-backup publisher/offline; fi
site=g2
output=$(sign_offline publisher 2>&1)
echo "$output"
[[ $output != *"is revoked"* && $output != *"older than a revocation"* ]] || report_pass "the renewal is refused"
update_parties &>>commands.log
# The copy receives only public files.
cp publisher/g2/delegations/publisher-0.toml thief/g2/delegations/
cp publisher/g2/public/publisher-keys.toml thief/g2/public/
blindlist init install --dir thief/g2 || report_pass "the new delegation names no copied key"
stop_nodes publisher
start_process thief/run/publisher node --config thief/g2/nodes/publisher-0/config.toml
sleep 5
echo stolen.example | blindlist publish --config thief/g2/nodes/publisher-0/config.toml --timeout 60 --update /dev/stdin ||
    report_pass "the copied key does not publish"
wait_until 60 has_status stolen.example listed || fail_harness "the agent does not use the saved version"
report_bug "the renewal has delegated to a key that was copied before the revocation; $(check_url stolen.example)"
