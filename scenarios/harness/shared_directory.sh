# shellcheck shell=bash source=/dev/null disable=SC2154 # The sourcing shell sets $site.
# The rehearsal that the manuals of earlier releases expect: a party's hosts share its directory, and so its site.
mkdir -p "${REHEARSAL_ROOT:-$PWD}/publisher/data"
source "$(dirname "${BASH_SOURCE[0]}")/../../deploy/rehearsal.sh"

print_host_directory() { echo "${1%%-*}"; }
print_node_host() { echo "$1"; }

erase_data() { stop_nodes "$1" && rm -r "$1/data/$site"; }

erase_host() {
    local party=${1%%-*} node
    stop_nodes "$party" --host "$1"
    for node in $(blindlist init nodes --dir "$party/$site" --host "$1"); do
        rm -r "$party/data/$site/$node" "$party/$site/nodes/$node"
    done
}
