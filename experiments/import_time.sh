#!/usr/bin/env bash
# Times the import and the saving of 300,000 additions, as an update and as a feed, and then one `allow`.
# Usage: import_time.sh BINARY
set -euo pipefail
binary=$(realpath "$1")
directory=$(mktemp -d)
trap '"$binary" cluster down --dir "$directory/c" >/dev/null 2>&1; rm -r "$directory"' EXIT
cd "$directory"
mkdir feeds
for name in update feed; do
    head -c 12000000 /dev/urandom | basenc --base16 -w 80 | awk '{ $0 = tolower($0)
        printf "{\"url\":\"%s.example/%s/%s\",\"threat_type\":\"malware\",\"detail\":\"%s\"}\n",
            substr($0, 1, 12), substr($0, 13, 8), substr($0, 21, 15), substr($0, 41, 20) }' >$name.jsonl
done
"$binary" cluster up --dir c --feed-directory feeds --no-agent --profile fleet --tick-ms 5000 --clients 100 \
    --synthetic 500000 --max-records 1500000 >up.log 2>&1 || { cat up.log >&2; exit 1; }

time_command() {
    local start=${EPOCHREALTIME/./}
    "$binary" "$@" --dir c >/dev/null 2>&1
    echo "$1: $(((${EPOCHREALTIME/./} - start) / 1000)) ms"
}

# After one tick the previous version no longer delays a new one.
sleep 5
time_command publish --update update.jsonl
sleep 5
mv feed.jsonl feeds
time_command feeds accept feed.jsonl
sleep 5
time_command allow listed-7.example
