#!/usr/bin/env bash
# Times updates of 300,000 entries on a local cluster, and commands that start 3 s after each.
# Usage: publisher_latency.sh BINARY [OPTION of `cluster up`]...
set -euo pipefail
binary=$(realpath "$1")
shift
directory=$(mktemp -d)
trap '"$binary" cluster down --dir "$directory/c" >/dev/null 2>&1; rm -r "$directory"' EXIT
cd "$directory"
mkdir feeds
"$binary" cluster up --dir c --feed-directory feeds --no-agent "$@" >up.log 2>&1 || { cat up.log >&2; exit 1; }

time_command() {
    local label=$1 start=${EPOCHREALTIME/./}
    shift
    "$binary" "$@" --config c/nodes/publisher-0/config.toml >/dev/null 2>&1 || label="$label(exit $?)"
    printf '%s=%dms ' "$label" $(((${EPOCHREALTIME/./} - start) / 1000))
}

index=0
for run in publish-20 publish-200 feed-200; do
    head -c 45000000 /dev/urandom | base64 -w 200 | awk -v run="$run" -v size="${run#*-}" \
        '{ printf "{\"url\":\"%s-%d.example\",\"threat_type\":\"malware\",\"detail\":\"%s\"}\n", run, NR, substr($0, 1, size) }' >update.jsonl
    # One tick of `fleet`, after which the previous versions no longer delay new ones.
    sleep 30
    if [[ $run == feed-* ]]; then
        mv update.jsonl feeds
        time_command "$run" feeds accept update.jsonl &
    else
        time_command "$run" publish --update update.jsonl &
    fi
    sleep 3
    for _ in 1 2 3; do
        index=$((index + 1))
        time_command allow allow "listed-$index.example" &
    done
    time_command which feeds which listed-0.example &
    time_command status feeds status &
    wait
    echo
done
sleep 30
time_command allow allow listed-100.example
time_command next-allow allow listed-101.example
echo
