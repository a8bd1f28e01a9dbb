# shellcheck shell=bash
# shellcheck disable=SC2154 # The runbook sets $site.
# The shell of docs/operations.md, whose nodes record their starts and exits. Source it in a scenario's output directory.

# run_section HEADING [SED_SCRIPT]: edits and runs the first sh block after the heading.
run_section() {
    local block
    block=$(awk -v heading="$1" '/^#+ / && substr($0, index($0, " ") + 1) == heading { is_found = 1 }
        is_block && /^```/ { exit } is_block { print } is_found && /^```sh/ { is_block = 1 }' "$SOURCE_DIRECTORY/docs/operations.md" |
        sed -e "${2:-}")
    [[ -n $block ]] && eval "$block"
}

REHEARSAL=$SOURCE_DIRECTORY/scenarios/harness/shared_directory.sh
run_section "Set up the shell"
# `rolling-restart` sources $REHEARSAL again.
export REHEARSAL=${BASH_SOURCE[0]}

print_list() { cat "$REHEARSAL_ROOT/list.jsonl"; }

log_process_event() {
    printf '{"event":"%s","time":%s,"node":"%s","code":%s}\n' "$1" "$EPOCHREALTIME" "$2" "$3" >>"$REHEARSAL_ROOT/events.jsonl"
}

# The nodes that match $PATCHED_NODES run $PATCHED_PROGRAM. Each has its own working directory, and so its own feeds.
start_node() {
    local node=${1##*/} program=blindlist
    [[ ! -f $1.pid ]] || return 0
    [[ ! $node =~ $PATCHED_NODES ]] || program=$PATCHED_PROGRAM
    mkdir -p "${1%/*}"
    (
        set +e
        log_process_event spawn "$node" 0
        ATTACK_FILE=$REHEARSAL_ROOT/attacks/$node STALL_FILE=$REHEARSAL_ROOT/stalls/$node LD_PRELOAD=$REHEARSAL_ROOT/stall.so \
            env -C "${2%/*}" "$program" node --config "$PWD/$2" &
        echo $! >"$1.new" && mv "$1.new" "$1.pid"
        wait $!
        log_process_event exit "$node" $?
    ) >>"$1.log" 2>&1 </dev/null &
    until [[ -f $1.pid ]]; do sleep 0.01; done
}
