#!/usr/bin/env bash
# variant: --drain
# OPS1, OPS9: "Add a cell" and "Drain a cell" can be completed after a failure has stopped them at operator b.
# Trigger: b's `status --wait` times out in the first run, and the block runs again. `--drain` interrupts "Drain a cell".
source "$(dirname "$0")/../harness/runbook.sh"
deploy_all
heading="Add a cell"
if [[ " $* " == *" --drain "* ]]; then
    run_sections "$heading"
    heading="Drain a cell"
fi
if ! $is_control; then
    # The management ports of b's first cell are unreachable, as with a failed SSH connection.
    nft add table inet queries && nft add chain inet queries output '{ type filter hook output priority 0; }' &&
        nft add rule inet queries output ip daddr "$network.2.1-$network.2.4" meta l4proto tcp reject with tcp reset ||
        fail_harness "cannot add the nftables rule"
    status_timeout=25 run_sections "$heading"
    unblock_status_queries
    grep -H '^cells\|^drained_cells' {a,b}/$site/site.toml
fi
run_sections "$heading"
for party in a b; do
    output=$(blindlist status --dir $party/$site --wait 30 2>&1)
    case $? in
        0) ;;
        2) report_bug "status, init push, init sign and init revoke now fail for the finished operator: $output" ;;
        *) fail_harness "$output" ;;
    esac
done
report_pass "both sites are valid and ready"
