# shellcheck shell=bash
# For the scenarios that evaluate the sh blocks of docs/operations.md and docs/keys.md in their own shell.
if [[ -z $BLINDLIST_ISOLATED ]]; then
    PYTHONPATH=$(dirname "${BASH_SOURCE[0]}")/.. exec python3 -B -m harness run-isolated bash "$(realpath "$0")" "$@"
fi
is_control=false
[[ " $* " == *" --control "* ]] && is_control=true
work_directory=$PWD page=$BLINDLIST_SRC/docs/operations.md

print_log() { echo "[$SECONDS s] $*"; }
# These are BROKEN_STATUS and HOLDS_STATUS of scenario.py.
report_bug() { echo "BUG: $*"; exit 11; }
report_pass() { echo "PASS: $*"; exit 10; }
fail_harness() { tail -n 15 commands.log; echo "HARNESS FAILED: $*"; exit 2; }

# print_block HEADING: prints the first sh block after the heading in $page.
print_block() { python3 -B -m harness print-block "$page" "$1"; }

# run_sections HEADING...: runs those blocks, with each `status --wait` limited to $status_timeout seconds and without
# the benchmark of `plan`. Returns the exit status of the last block.
status_timeout=60 tick_ms=5000 plan_options="--publishers 1"
run_sections() {
    local heading block exit_status
    for heading in "$@"; do
        block=$(print_block "$heading")
        [[ -n $block ]] || fail_harness "no block follows $heading"
        eval "$(sed -E -e "s/--wait [0-9]+/--wait $status_timeout/" \
            -e "s/blindlist plan /&--scan-rate 0.05 $plan_options /" -e "s/--tick-ms 5000/--tick-ms $tick_ms/" <<<"$block")" &>>commands.log
        exit_status=$?
        print_log "$heading: exit status $exit_status"
    done
    return $exit_status
}

run_key_sections() { page=$BLINDLIST_SRC/docs/keys.md run_sections "$@"; }

# wait_until SECONDS COMMAND...
wait_until() {
    local deadline=$((SECONDS + $1))
    until "${@:2}"; do ((SECONDS < deadline)) || return 1; sleep 0.5; done
}

# check_url URL [AGENT_DIRECTORY] and has_status URL EXPECTED [AGENT_DIRECTORY]
check_url() { blindlist check --json --config "${2:-user}/agent.toml" "$1" 2>&1; }
has_status() { [[ $(check_url "$1" "$3" | jq -r .status 2>/dev/null) == "$2" ]]; }
run_publisher_command() { on_host publisher blindlist "$@" --config "$site/nodes/publisher-0/config.toml"; }
publish_url() { printf '%s\n' "$@" | run_publisher_command publish --update /dev/stdin 2>>commands.log; }
# publish_host HOST [TIMEOUT_SECONDS]
publish_host() { echo "$1" | run_publisher_command publish --timeout "${2:-40}" --update /dev/stdin 2>>commands.log; }
# print_secret_file NODE and print_data_root NODE: the paths on its host.
print_secret_file() { echo "$(print_node_directory "$1")/$site/nodes/$1/secret.toml"; }
print_data_root() { echo "$(print_node_directory "$1")/data/$site/$1"; }
print_serials() { blindlist status --json --dir "$1" | jq -c '[.nodes[].report.details.key_statement_serials] | unique'; }
print_statuses() { for party in publisher a b; do blindlist status --dir $party/$site; done; }

deploy_all() {
    run_sections "Set up the shell" Plan
    if declare -F edit_plan >/dev/null; then edit_plan; fi
    run_sections "Create the sites" "Sign the first version" "Start the servers" "Start an agent"
    cp publisher/g1/public/client.toml first-client.toml
    wait_until 60 has_status listed-7.example listed || fail_harness "the new deployment does not answer"
}

# start_agent DIRECTORY CLIENT_FILE [LINE...]
start_agent() {
    mkdir -p "$1"
    [[ $2 -ef $1/client.toml ]] || install -m 644 "$2" "$1/client.toml"
    printf '%s\n' 'client_file = "client.toml"' 'api_socket = "agent.sock"' \
        "filter_source = \"${filter_source:-../publisher/data/g1/publisher-0/filters}\"" "${@:3}" >"$1/agent.toml"
    start_process "$1/run/agent" agent --config "$1/agent.toml"
}

get_node_pid() { cat "${1%%-*}/run/$site/$1.pid"; }
get_node_report() { blindlist status --json --dir "${1%%-*}/$site" "$1" | jq '.nodes[0].report'; }
get_saved_version() { get_node_report "$1" | jq .version; }
is_party_ready() { blindlist status --dir "$1/$site" &>/dev/null; }

# block_status_queries NODE: rejects TCP connections to the node's management port, as a failed SSH connection would.
# The node and its UDP links are not affected.
block_status_queries() {
    local address
    address=$(sed -nE 's/^management_address = "(.*)"/\1/p' "${1%%-*}/$site/nodes/$1/config.toml")
    nft add table inet queries && nft add chain inet queries output '{ type filter hook output priority 0; }' &&
        nft add rule inet queries output ip daddr "${address%:*}" tcp dport "${address#*:}" reject with tcp reset ||
        fail_harness "cannot add the nftables rule"
}
unblock_status_queries() { nft delete table inet queries 2>/dev/null; }

select_release() { ln -sfn "$1/blindlist" bin/blindlist; }

# use_earlier_release [COMMIT]: sets $commit, by default to 384b76a, and makes `blindlist` its build.
use_earlier_release() {
    local directory
    commit=${1:-384b76a}
    $is_control && [[ $commit == --control ]] && commit=384b76a
    directory=$("$BLINDLIST_SRC/.ci/build-release" "$commit") || fail_harness "cannot build $commit"
    REHEARSAL=$BLINDLIST_SRC/scenarios/harness/shared_directory.sh
    mkdir bin && export PATH=$work_directory/bin:$PATH && select_release "$directory"
}
