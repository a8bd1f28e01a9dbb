# shellcheck shell=bash
# What every script in .ci/checks/ shares. The working directory is the repository.
target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")
tools_directory=$target_directory/tools
export PATH=$PATH:$tools_directory/bin

# A script redefines this to install and compile what it needs.
prepare_check() { :; }

# Runs prepare_check and builds the workspace. What follows the call
# runs in real time and uses no network other than loopback. .ci/run selects one part with CHECK_PHASE=prepare or run.
finish_preparation() {
    [[ ${CHECK_PHASE:-} == run ]] || prepare_check
    [[ ${CHECK_PHASE:-} != prepare ]] || exit 0
    [[ ${CHECK_PHASE:-} == run ]] || cargo build --locked --workspace --all-targets
}

# Installs the Debian packages unless every command exists. Arguments: "COMMAND..." [APT_OPTION...] PACKAGE...
require_commands() {
    local name
    for name in $1; do
        command -v "$name" >/dev/null || .ci/install-packages "${@:2}"
    done
}
