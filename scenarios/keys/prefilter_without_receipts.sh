#!/usr/bin/env bash
# expected-failure: 402
# PRE3, CLI6, KEY6: a client accepts prefilter files whose receipts are from neither operator, and a client without links
# keeps them after it has received the revocation. A second deployment writes the files. It has a copy of the publisher's
# online key, operators with roots of their own, a list without listed-7.example and a clock that is one day ahead.
# --control: the mirror always serves the genuine files.
source "$(dirname "$(realpath "$0")")/common.sh"
is_suspected() { [[ $(check_url "$1" phone | jq -r .suspected 2>/dev/null) == true ]]; }
deploy_cluster
mkdir copy && cp -r plan copy/
(
    cd copy && export REHEARSAL_ROOT=$PWD && port=21000
    LD_PRELOAD=$(faketime -m -f +1d printenv LD_PRELOAD)
    mkdir bin
    printf '#!/bin/sh\nLD_PRELOAD='\''%s'\'' FAKETIME=+1d FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_DISABLE_SHM=1 exec %s "$@"\n' \
        "$LD_PRELOAD" "$BLINDLIST_BIN/blindlist" >bin/blindlist
    chmod +x bin/blindlist && PATH=$PWD/bin:$PATH
    for party in publisher a b; do
        blindlist init site --dir $party/g1 --party $party --plan plan --addresses <(print_addresses) --base-port $port "${rehearsal_options[@]}"
    done
    env -C ../publisher/g1 cp -p --parents public/publisher-{root,generation}.toml delegations/publisher-0.toml \
        nodes/publisher-0/secret.toml "$PWD/publisher/g1"
    for party in a b; do
        blindlist init push --dir $party/g1 && sign_offline $party --new-root && send_files $party $party-{root,addresses,directory}.toml
    done
    blindlist init push --dir publisher/g1
    print_list() { seq -f 'listed-%.0f.example' 8 4999; }
    run_sections operations "Sign the first version" "Start the servers"
    for index in 1 2 3; do publish_host "copy-$index.example" 60 || exit; done
    stop_all
) &>>commands.log || fail_harness "the second deployment has failed"

ln -s publisher/data/g1/publisher-0/filters mirror
filter_source=../mirror start_agent phone first-client.toml 'disable_links = true' 'filter_update_interval_ms = 2000' 'state_directory = "state"'
wait_until 20 is_suspected listed-7.example || fail_harness "no genuine prefilter: $(tail -n 3 phone/run/agent.log)"
$is_control || ln -sfn copy/publisher/data/g1/publisher-0/filters mirror
wait_until 15 is_suspected copy-3.example
log "before the revocation: $(check_url listed-7.example phone)"
is_suspected listed-7.example && is_suppressed=false || is_suppressed=true

run_sections keys "Rotate online keys"
wait_until 30 eval '(($(blindlist status --json --dir publisher/g1 | jq ".nodes[].report.version") > 2))' || fail_harness "no new version"
sleep 1
ln -sfn publisher/data/g1/publisher-0/filters mirror
wait_until 20 eval '[[ -n $(find phone/state -name "*.keys") ]]' || fail_harness "the client has not stored the revocation"
sleep 15
log "15 s after the client has stored the revocation: $(check_url listed-7.example phone)"
tail -n 2 phone/run/agent.log
is_suspected listed-7.example || report_bug "a listed URL is not suspected, also after the revocation"
! $is_suppressed || report_bug "a listed URL was not suspected until the revocation"
report_pass "the listed URL is suspected throughout"
