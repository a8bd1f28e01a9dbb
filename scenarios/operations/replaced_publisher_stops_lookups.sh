#!/usr/bin/env bash
# AVA10, DUR10: during "Replace the publisher's host", "lookups continue for max_version_age_seconds, a day by default".
# Trigger: the new publisher starts when operator a has reloaded and operator b has not yet.
# Control: b is equally late, but the new publisher is not started. FRESHNESS_MS=600000 TIMEOUT_SECONDS=900 uses the default bound.
source "$(dirname "$0")/../harness/runbook.sh"
freshness_ms=${FRESHNESS_MS:-60000}
edit_plan() {
    sed -i "s/^freshness_ms = .*/freshness_ms = $freshness_ms/" plan/spec.toml
}
deploy_all
{
    erase_host publisher && sed -i "s/\"$network.3.1\"/\"$network.3.9\"/" publisher/$site/site.toml &&
        blindlist init push --dir publisher/$site && sign_offline publisher && send_files publisher publisher-addresses.toml &&
        blindlist init push --dir publisher/$site && blindlist init push --dir a/$site && reload_nodes a
} &>>commands.log || fail_harness "the replacement failed"
$is_control || start_nodes publisher
start_time=$SECONDS index=100
while ((SECONDS < start_time + freshness_ms / 1000 + 20)); do
    index=$((index + 1))
    result=$(check_url "listed-$index.example")
    if [[ $(jq -r .status <<<"$result") == refused ]]; then
        refusal_seconds=$((SECONDS - start_time))
        check_url unlisted.example
        blindlist init push --dir b/$site &>>commands.log && reload_nodes b
        wait_until 60 has_status listed-99.example listed && print_log "lookups have resumed after b's reload"
        report_bug "lookups are refused $refusal_seconds s after the new publisher's start: $result"
    fi
    sleep 1
done
report_pass "$((index - 100)) lookups were answered without a publisher"
