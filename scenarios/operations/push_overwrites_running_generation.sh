#!/usr/bin/env bash
# OPS4, COM5: a second generation runs beside the first, and a later change of a site's `generation` is refused.
# Trigger: the plan of the new deployment keeps the default `--generation 1`.
source "$(dirname "$0")/../harness/runbook.sh"
deploy_all
cp hosts/publisher/g1/public/trust.toml previous-trust.toml
run_sections "Replace the deployment"
$is_control || generation=1
run_sections Plan "Create the sites"
cmp -s previous-trust.toml hosts/publisher/g1/public/trust.toml || print_log "the host's g1/public/trust.toml has changed"
site=g1
restart_nodes publisher
has_restarted() { publish_url restarted.example >/dev/null; }
wait_until 15 has_restarted && report_pass "the publisher of generation 1 has restarted"
tail -n 1 publisher/run/g1/publisher-0.log | cut -c 1-120
report_bug "init push of the new site has replaced the configuration of generation 1"
