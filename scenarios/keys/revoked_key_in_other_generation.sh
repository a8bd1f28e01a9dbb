#!/usr/bin/env bash
# expected-failure: 401
# KEY4, KEY5: while two generations run, the publisher's keys are replaced and revoked in BOTH sites, as docs/keys.md says.
# The revoked key of generation 1 then still publishes in generation 2.
# --control: uses the revoked key of generation 2 instead.
source "$(dirname "$(realpath "$0")")/common.sh"
deploy_cluster
deploy_second_generation "Move the clients"
publish_host second.example >/dev/null
wait_until 60 has_status second.example listed || fail_harness "the agent has not moved to generation 2"

# A copy of the publisher's host from before the revocations.
mkdir copy && cp -a publisher/g2 copy/g2
$is_control || cp -p publisher/g1/nodes/publisher-0/secret.toml copy/g2/nodes/publisher-0/secret.toml
for site in g1 g2; do
    run_sections keys "Rotate online keys"
    send_files publisher publisher-keys.toml
    update_parties &>>commands.log
    publish_host "new-key-$site.example" >/dev/null || fail_harness "the new key of $site cannot publish"
    log "$site: serials at operator b: $(print_serials b/$site); $(grep '^revoked' publisher/$site/public/publisher-keys.toml)"
done

stop_nodes publisher
start_process copy/run/publisher node --config copy/g2/nodes/publisher-0/config.toml
sleep 5
echo revoked-key.example | blindlist publish --config copy/g2/nodes/publisher-0/config.toml --timeout 45 --update /dev/stdin
if wait_until 30 has_status revoked-key.example listed; then
    report_bug "a revoked publisher key has changed the list: $(check_url revoked-key.example)"
fi
report_pass "the revoked key cannot publish"
