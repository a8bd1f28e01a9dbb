# shellcheck shell=bash disable=SC2034,SC2154 # The sourcing shell sets $site, and reads $network.
# Replaces functions of deploy/rehearsal.sh, so that each host has a network namespace and a firewall.
# shellcheck source=/dev/null
source "$(dirname "${BASH_SOURCE[0]}")/../../../deploy/rehearsal.sh"
network=10.94

# on_host HOST COMMAND...: the command sees no directory of another host or party, and runs the host's own executable.
on_host() { (exec_on_host "$@"); }

exec_on_host() {
    local directory=$REHEARSAL_ROOT/hosts/$1
    [[ -d $directory ]] || create_host "$1"
    # shellcheck disable=SC2016 # The inner shell expands them.
    exec ip netns exec "$1" sh -c 'mount --bind "$0" "$REHEARSAL_ROOT" && cd "$REHEARSAL_ROOT" && exec "$@"' "$directory" "${@:2}"
}

create_host() {
    mkdir -p "$REHEARSAL_ROOT/hosts/$1"
    cp -a "$REHEARSAL_ROOT/bin" "$REHEARSAL_ROOT/hosts/$1"
    ip netns add "$1"
    ip link add "veth$BASHPID" master bridge0 up type veth peer name eth0 netns "$1"
    ip -n "$1" link set lo up
    ip -n "$1" link set eth0 up
}

# Gives the host its address, and drops whatever its firewall.csv files do not allow.
configure_network() {
    local host=$1 name address protocol port source rules='' own_address
    while IFS=, read -r name address protocol port source _; do
        [[ $name == "$host" ]] || continue
        own_address=$address
        case $source in
            operator) source=${address%.*}.0/24 ;;
            parties) source=$network.1.0-$network.3.255 ;;
            any) source=0.0.0.0/0 ;;
        esac
        rules+="ip saddr $source $protocol dport $port accept; "
    done < <(cat "$REHEARSAL_ROOT/hosts/$host"/g?/firewall.csv)
    ip -n "$host" address replace "$own_address/16" dev eth0
    ip netns exec "$host" nft "flush ruleset; table ip filter { chain input {
        type filter hook input priority 0; policy drop; iif lo accept; $rules }; }"
}

# start_node PARTY/run/SITE/NODE hosts/HOST/CONFIG_FILE
start_node() {
    local host
    ! is_running "$1" || return 0
    host=$(print_node_host "${1##*/}")
    configure_network "$host"
    mkdir -p "$(dirname "$1")"
    exec_on_host "$host" blindlist node --config "${2#*/*/}" >>"$1.log" 2>&1 </dev/null &
    echo $! >"$1.pid"
}

erase_host() {
    ip -n "$1" link delete eth0
    stop_nodes "${1%%-*}" --host "$1"
    ip netns delete "$1"
    rm -r "hosts/$1"
}
