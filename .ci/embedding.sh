# shellcheck shell=bash disable=SC2034
# What the checks `embedding` and `portability` share. The working directory is the repository.
# shellcheck source=.ci/check.sh
source .ci/check.sh
build_directory=$target_directory/debug
work_directory=$(mktemp -d)
cluster_directory=$work_directory/cluster
client_file=$cluster_directory/public/client.toml
flags=(-Wall -Wextra -Wpedantic -Werror -I crates/blindlist-ffi/include)
test_source=crates/blindlist-ffi/tests/client_test.c
example_source=crates/blindlist-ffi/examples/check_urls.c
export BLINDLIST_OWNER_PID=$$

stop_cluster() {
  [ ! -d "$cluster_directory" ] || "$build_directory/blindlist" cluster down --dir "$cluster_directory"
  rm -rf "$cluster_directory"
}
trap 'stop_cluster; rm -rf "$work_directory"' EXIT

# The lease of a stopped client, or of one that has changed its network, lasts for another 10 s or more.
start_cluster() {
  stop_cluster
  "$build_directory/blindlist" cluster up --dir "$cluster_directory" --list extension/test/list.jsonl --clients 16 "$@"
}

start_small_cluster() {
  start_cluster --slots-per-tick 512 "$@"
}

start_fleet() {
  start_cluster --profile fleet --tick-ms 5000
}

# The arguments of both functions are the command that starts the program.
run_test_with_prefilter() {
  "$@" "$client_file" "$cluster_directory/filters" "$(mktemp -d -p "$work_directory")"
}

# The second run has no working source of prefilter files, so it depends on the state directory of the first.
run_example() {
  local state_directory filter_source
  state_directory=$(mktemp -d -p "$work_directory")
  for filter_source in "$cluster_directory/filters" "$work_directory/missing"; do
    "$@" "$client_file" "$state_directory" "$filter_source" https://phishing.test/login https://www.unlisted.test/a/b?c \
      2>"$work_directory/example.log" | tr -d '\r' | sort | diff - <(printf '%s\n' \
      'https://phishing.test/login: listed; show the warning' \
      'https://phishing.test/login: suspected; hold the request and show a neutral page' \
      'https://www.unlisted.test/a/b?c: not listed; open the page')
    grep '^protection: Protected' "$work_directory/example.log"
  done
}
