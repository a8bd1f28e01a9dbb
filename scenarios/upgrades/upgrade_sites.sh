#!/usr/bin/env bash
# COM1: after "Upgrade to 0.3.0", the stores, publisher, backup, sites, key statements and client state of an earlier release
# open whole and serve. That release deploys itself by its own runbook. The default is 384b76a.
# release: 384b76a
# release: a0def54
# release: 302496a
# release: da2446a
# variant: a0def54
# variant: 302496a
# variant: da2446a
# variant: 384b76a --restored
# variant: 384b76a --second-generation
export TIMEOUT_SECONDS=${TIMEOUT_SECONDS:-500}
source "$(dirname "$0")/../harness/runbook.sh"
use_earlier_release "$1"
for name in operations keys; do git -C "$BLINDLIST_SRC" show "$commit:docs/$name.md" 2>/dev/null; done >old-manual.md
cat "$page" "$BLINDLIST_SRC/docs/keys.md" >new-manual.md
page=old-manual.md status_timeout=120 plan_options=""
has_section() { [[ -n $(print_block "$1") ]]; }
has_key_statements=false
has_section "A stolen key" && has_key_statements=true
# 0.1.0 has no allowlist, and its agent no state directory.
is_first_release() { [[ $commit == da2446a ]]; }

run_or_fail() { run_sections "$@" || fail_harness "$commit has failed in one of: $*"; }
run_or_report() { for heading; do run_sections "$heading" || report_failure "\"$heading\" fails after the upgrade"; done; }
report_failure() { tail -n 15 commands.log; print_statuses; report_bug "$*"; }
expect_status() { wait_until 90 has_status "$1" "$2" || report_failure "$1 is not $2: $(check_url "$1")"; }
run_command() { blindlist "$@" --config "publisher/$site/nodes/publisher-0/config.toml" 2>>commands.log; }
publish_host() { run_command publish --update <(echo "$1") | jq -e .version; }
start_agent() { start_process user/run/agent agent --config user/agent.toml; }
export_versions() {
    for config in {publisher,a,b}/"$site"/nodes/{*-store-,publisher-}*/config.toml; do
        [[ -e $config ]] || continue
        for version in "${versions[@]}"; do
            blindlist export --config "$config" --version "$version" 2>>commands.log | jq -c '[.hash, .threat_type, .detail]'
        done
    done
}

run_or_fail "Set up the shell"
if $has_key_statements; then
    run_or_fail Plan "Create the sites"
else
    SPEC_OPTIONS=--prefilter run_or_fail "Create the root keys" "Sign the generation" "Describe the hosts" "Configure the nodes"
fi
run_or_fail "Sign the first version" "Start the servers"
is_first_release || sed -i 's/^api_socket = "agent.sock"$/&\nstate_directory = "state"/' old-manual.md
run_or_fail "Start an agent"
publish_host first.example >/dev/null || fail_harness "publish has failed"
is_first_release || run_command allow listed-8.example >/dev/null || fail_harness "allow has failed"
if [[ $2 == --restored ]]; then
    run_or_fail "Back up" && publish_host lost.example >/dev/null && run_or_fail Restore
elif [[ $2 == --second-generation ]]; then
    # shellcheck disable=SC2016 # The heading has backticks.
    run_or_fail 'Raise `max_records`' Plan "Create the sites" "Seed the generation" "Start the servers" "Move the clients"
    has_moved() { [[ $(curl -s "127.0.4.1:${PORT:-20000}/status" | jq .details.generation) == 2 ]]; }
    wait_until 90 has_moved || fail_harness "the agent has not moved"
    run_or_fail "Retire the old generation"
fi
if $has_key_statements; then
    cp -p "a/$site/nodes/a-store-1/secret.toml" stolen-secret.toml
    run_or_fail "Rotate online keys" "A stolen key" "Replace the stolen key" "Replace a root"
fi
versions=("$(publish_host second.example)" "$(publish_host '{"url":"third.example/x","threat_type":"malware","detail":"é"}')")
wait_until 120 has_status third.example/x listed || fail_harness "$commit does not answer: $(check_url third.example/x)"
run_command export --seed-file old-backup.seed || fail_harness "the backup has failed"
has_saved_all() { export_versions >expected.jsonl && (($(wc -l <expected.jsonl) > 7 * 2 * 5000)); }
wait_until 30 has_saved_all || fail_harness "the stores lack a version"
old_serials=$(get_node_report a-store-0 | jq -c '.details.key_statement_serials // [0, 0, 0]')
old_release=$(blindlist --version)

page=new-manual.md
# The functions of this release's manual, for the same site.
eval "$(print_block "Set up the shell" | grep -v '^generation=')"
install_package() {
    select_release "$BLINDLIST_BIN"
    ! is_first_release || return 0
    # Without servers and static files, only the stored prefilter can make a URL suspected.
    mv publisher/data hidden-data && start_agent
    is_suspected() { [[ $(check_url first.example | jq .suspected 2>/dev/null) == true ]]; }
    ! wait_until 60 is_suspected || touch has-stored-prefilter
    stop_node user/run/agent && mv hidden-data publisher/data
}
run_or_report "Upgrade to 0.3.0"
is_first_release || [[ -e has-stored-prefilter ]] || report_failure "the agent has not loaded its stored prefilter"
[[ $(blindlist --version) != "$old_release" && $(get_node_report a-store-0 | jq -r '"blindlist " + .details.release') == $(blindlist --version) ]] ||
    report_failure "--version or status does not tell the releases apart"
export_versions | cmp - expected.jsonl || report_failure "a saved version has changed"
[[ $(get_node_report a-store-0 | jq -c .details.key_statement_serials) == "$old_serials" ]] || report_failure "a key statement has changed"
expect_status first.example listed
expect_status lost.example not_listed
[[ $(check_url third.example/x | jq -r '.matches[0].detail') == é ]] || report_failure "the detail is lost"
(($(publish_host $'fourth.example\nlisted-8.example') > versions[1])) || report_failure "the next version has no higher number"
expect_status fourth.example listed
is_first_release || expect_status listed-8.example not_listed

if $has_key_statements; then
    directory_serial=$(get_node_report a-frontend-0 | jq .details.directory.serial)
    # The ledger that 384b76a keeps beside the root key must make up for a site that comes from a backup.
    [[ $commit != 384b76a ]] || rm {a,a/medium}/"$site"/public/a-directory.toml
    run_or_report Renew "Rotate online keys" "Retire the previous root"
    grep -qx "serial = $((directory_serial + 1))" "a/$site/public/a-directory.toml" || report_failure "a directory serial is used again"
    copy_site "a/$site" "stolen/$site" && cp -p stolen-secret.toml "stolen/$site/nodes/a-store-1/secret.toml"
    blindlist init keys --dir "stolen/$site" a-store-1 &>>commands.log || fail_harness "the stolen key has no request"
    blindlist init delegate --dir "stolen/$site" --root-key a/offline/root.toml a-store-1 2>&1 | grep "is revoked" ||
        report_failure "a revoked key gets a delegation"
    publish_host fifth.example >/dev/null || report_failure "the new publisher key cannot publish"
    expect_status fifth.example listed
else
    for party in publisher a b; do sed -i "1i remote_command = 'env -C $PWD/$party'" "$party/$site/site.toml"; done
    run_or_report Renew
fi

cp old-backup.seed "publisher/$site/public/backup.seed"
restore_options=--discard-later-versions run_or_report Restore
expect_status fourth.example not_listed
expect_status third.example/x listed
report_pass "the deployment of $commit serves, and its backup restores"
