#!/usr/bin/env bash
# Runs 350,000 sessions on CPUs 0 to 7 against a loopback cluster on the other CPUs, of which it needs about 24.
# An update follows at 100 s, and a restart of operator A at 190 s. It prints the generator's figures for every 10 s.
# Usage: generator_cost.sh BINARY NEW_OUTPUT_DIRECTORY
set -euo pipefail
binary=$(realpath "$1")
mkdir "$2"
cd "$2"
run_cluster() { taskset -c "8-$(($(nproc) - 1))" "$binary" cluster "$1" --dir cluster "${@:2}" >>cluster.log 2>&1; }
trap 'run_cluster down' EXIT
run_cluster up --profile fleet --synthetic 1000000 --clients 480000 --no-agent --worker-threads 4 \
    --set settings.groups_per_cell=4 --set settings.leases_per_group=120000
taskset -c 0-7 "$binary" load --client-config cluster/public/client.toml --filter-source cluster/filters \
    --records 1000000 --clients 350000 --admission-rate 8000 --link-threads 6 --submit-threads 1 --rate 2000 \
    --listed-share 0.01 --updated-share 0.01 --publisher-socket cluster/run/publisher-0.sock \
    --update-interval-ms 100000 --start-unix-ms $(($(date +%s) * 1000 + 1000)) --duration-ms 300000 \
    --sample-interval-ms 10000 --series series.jsonl --record record >summary.json 2>load.log &
load_pid=$!
sleep 191
grep VmRSS "/proc/$load_pid/status"
run_cluster down a-store-{0..2} a-worker-{0..2} a-frontend-{0..7}
run_cluster start --no-wait
until (($(wc -l <series.jsonl) >= 30)); do kill -0 "$load_pid" && sleep 1 || exit; done
kill "$load_pid"
wait "$load_pid" || true
echo 's vcpus lateness_ms socket_drops connected sent on_time'
jq -r '[(.time_ms / 1000 | round), .generator_vcpus, (.max_link_lateness_ms | round), .socket_drops,
    .connected_clients, .slots.sent, .slots.on_time] | join(" ")' series.jsonl
jq -c '{wrong_answers, lookups, refused, harmless_refused, adoption_ms}' summary.json
wc -c record series.jsonl
