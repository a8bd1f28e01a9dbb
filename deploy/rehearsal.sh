# shellcheck shell=bash
# shellcheck disable=SC2034,SC2154 # The sourcing shell sets $site, and reads the variables of this file.
# Stand-ins for SSH, systemd and the exchange of files, with which docs/operations.md runs on one machine. Source it in bash.
# Each party is a subdirectory of the working directory. Each host has the directory hosts/HOST, and is unreachable
# while the file down/HOST exists.

export REHEARSAL_ROOT=${REHEARSAL_ROOT:-$PWD}
REHEARSAL=$(realpath "${REHEARSAL:-${BASH_SOURCE[0]}}")
export REHEARSAL
network=127.0
# shellcheck disable=SC2016 # The shell that runs the command expands it.
function_command='bash -c '\''source "$REHEARSAL" && "$@"'\'' bash'
rehearsal_options=(--remote-command "$function_command on_host \"\$BLINDLIST_HOST\"" --data-root ../data)

print_addresses() {
    local index
    echo "$network.3.1 publisher"
    echo "$network.3.2 publisher-1"
    echo "$network.3.3 publisher-2"
    for index in 0 1 2; do
        echo "$network.1.$((index + 1)) a-$index"
        echo "$network.2.$((index + 1)) b-$index"
        echo "$network.1.$((index + 4)) a-$index-c1"
        echo "$network.2.$((index + 4)) b-$index-c1"
    done
}

print_list() { seq -f 'listed-%.0f.example' 0 4999; }

# on_host HOST COMMAND...
on_host() {
    local directory
    directory=$REHEARSAL_ROOT/$(print_host_directory "$1")
    check_reachable "$1" && mkdir -p "$directory" && env -C "$directory" "${@:2}"
}

print_host_directory() { echo "hosts/$1"; }

# print_node_host NODE and print_node_directory NODE: its host at the last `init push`, and that host's directory.
print_node_host() { awk -F , -v node="$1" '$6 == node { print $1; exit }' "${1%%-*}/$site/firewall.csv"; }
print_node_directory() { print_host_directory "$(print_node_host "$1")"; }

check_reachable() { [[ ! -e $REHEARSAL_ROOT/down/$1 ]] || { echo "host $1 is unreachable" >&2 && return 255; }; }

# copy_site SOURCE DESTINATION
copy_site() {
    mkdir -p "$2"
    env -C "$1" find . -type f ! -name '*secret.toml' ! -name '*~' -exec cp -pu --parents -t "$(realpath "$2")" {} +
}

# print_restart_command PARTY: prints the --command of `blindlist rolling-restart`.
print_restart_command() { echo "site=$site $function_command restart_nodes $1 --host \"\$BLINDLIST_HOST\""; }

# Stands for the installation of the package on every machine. The rehearsal runs whichever `blindlist` is on the PATH.
install_package() { hash -r; }

# erase_data PARTY and erase_host HOST simulate the loss of a party's data, and of a host with its data and its keys.
erase_data() { stop_nodes "$1" && rm -rf hosts/"$1"{,-*}/data/"$site"; }
erase_host() { rm -f "down/$1" && stop_nodes "${1%%-*}" --host "$1" && rm -rf "hosts/$1"; }

# stop_host HOST and start_host HOST simulate an outage.
stop_host() { stop_nodes "${1%%-*}" --host "$1" && mkdir -p down && touch "down/$1"; }
start_host() { rm "down/$1" && start_nodes "${1%%-*}" --host "$1"; }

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
restart_nodes() { stop_nodes "$@" && start_nodes "$@"; }

# Returns 1 if it has left out a node whose host is unreachable.
run_for_nodes() {
    local action=$1 party=$2 names name host status=0
    shift 2
    names=$(blindlist init nodes --dir "$party/$site" "$@") || return
    for name in $names; do
        host=$(print_node_host "$name")
        check_reachable "$host" || { status=1 && continue; }
        "$action" "$party/run/$site/$name" "$(print_host_directory "$host")/$site/nodes/$name/config.toml" || return 2
    done
    return $status
}

# start_process PREFIX ARGUMENT...: runs blindlist in the background, with the files PREFIX.pid and PREFIX.log.
start_process() {
    local prefix=$1
    shift
    mkdir -p "$(dirname "$prefix")"
    blindlist "$@" >>"$prefix.log" 2>&1 </dev/null &
    echo $! >"$prefix.pid"
}

is_running() { [[ -f $1.pid ]] && grep -qsE '^State:\s+[^Z[:space:]]' "/proc/$(<"$1.pid")/status"; }

# Like systemctl, these do nothing for a node that is already in that state.
start_node() { is_running "$1" || start_process "$1" node --config "$2"; }
reload_node() { ! is_running "$1" || kill -HUP "$(<"$1.pid")"; }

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

# Stands for the web server from which agents fetch the prefilter files of publisher-0.
mkdir -p "$REHEARSAL_ROOT/publisher"
[[ -e $REHEARSAL_ROOT/publisher/data || -L $REHEARSAL_ROOT/publisher/data ]] ||
    ln -sfT ../hosts/publisher/data "$REHEARSAL_ROOT/publisher/data"
