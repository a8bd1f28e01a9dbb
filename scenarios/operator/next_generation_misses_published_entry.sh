#!/usr/bin/env bash
# PUB13 (bug 307): `allow HOST` in generation 2 fails for an entry below HOST that `publish` gave to generation 1.
# Trigger: one entry precedes the export, and one is forwarded. Control: the argument is the blocked URL.
source "$(dirname "$0")/common.sh"
run_sections "Set up the shell" Plan "Create the sites" "Sign the first version" "Start the servers" || fail_harness "g1 is not ready"
site=g1 publish_url exported.example/kit || fail_harness "publish has failed"
run_sections 'Raise `max_records`' Plan "Create the sites" "Seed the generation" "Start the servers" || fail_harness "g2 is not ready"
site=g1 publish_url forwarded.example/kit || fail_harness "the forwarded publish has failed"
for host in exported.example forwarded.example; do
    if $is_control; then
        site=g2 run_publisher_command allow $host/kit || fail_harness "allow has failed"
    else
        output=$(site=g2 run_publisher_command allow $host 2>&1) && report_bug "allow $host exited with 0: $output"
        [[ $output == *"entries below $host/"* ]] || fail_harness "allow has failed for another reason: $output"
    fi
done
report_pass "no allow has succeeded while an entry below it stays listed"
