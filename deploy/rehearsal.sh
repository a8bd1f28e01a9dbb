# shellcheck shell=bash
# shellcheck disable=SC2154 # The sourcing shell sets $site.
# Stand-ins for systemd and for the exchange of public files, with which docs/operations.md runs on one machine.
# Source it in bash. Each party is a subdirectory of the working directory, and its site is PARTY/$site.

# send_files PARTY FILE...: copies files from the party's public directory to those of the other two.
send_files() {
    local sender=$1 receiver
    shift
    for receiver in publisher a b; do
        if [[ $receiver != "$sender" ]]; then
            mkdir -p "$receiver/$site/public"
            cp "${@/#/$sender/$site/public/}" "$receiver/$site/public/"
        fi
    done
}

# start_nodes, stop_nodes and reload_nodes take a party and then the selection of `blindlist init nodes`.
start_nodes() { run_for_nodes start_node "$@"; }
stop_nodes() { run_for_nodes stop_node "$@"; }
reload_nodes() { run_for_nodes reload_node "$@"; }

run_for_nodes() {
    local action=$1 party=$2 names name
    shift 2
    names=$(blindlist init nodes --dir "$party/$site" "$@") || return
    for name in $names; do
        "$action" "$party/run/$site/$name" "$party/$site/nodes/$name/config.toml" || return
    done
}

# start_process PREFIX ARGUMENT...: runs blindlist in the background, with the files PREFIX.pid and PREFIX.log.
start_process() {
    local prefix=$1
    shift
    mkdir -p "$(dirname "$prefix")"
    blindlist "$@" >>"$prefix.log" 2>&1 </dev/null &
    echo $! >"$prefix.pid"
}

start_node() { start_process "$1" node --config "$2"; }

reload_node() { [[ ! -f $1.pid ]] || kill -HUP "$(<"$1.pid")"; }

stop_node() {
    [[ -f $1.pid ]] || return 0
    local pid
    pid=$(<"$1.pid")
    kill "$pid" || true
    # The sockets and the data directory are free once only a zombie's main thread is left.
    while grep -qsE '^(State:\s+[^Z[:space:]]|Threads:\s+([2-9]|[0-9]{2}))' "/proc/$pid/status"; do sleep 0.02; done
    rm "$1.pid"
}

stop_all() {
    local file
    while read -r file; do stop_node "${file%.pid}"; done < <(find . -path '*/run/*.pid')
}
