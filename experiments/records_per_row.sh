#!/bin/bash
# Builds the tree with 2, 4 and 8 records per row and compares the builds. See journal/records-per-row.md.
#
# usage: experiments/records_per_row.sh OUTPUT_DIRECTORY build | load | client | scan RECORDS K M CPU
#
# `scan` runs the three builds at the same time on one CPU and counts each one's CPU time, so that all three see the same
# load on the other hyperthread. It takes 36 GB of memory at 16 million records.
set -euo pipefail
source_directory=$(dirname "$(realpath "$0")")/..
output_directory=$(realpath "$1")

build_variant() {
    mkdir -p "$output_directory/v$1" && cd "$output_directory/v$1"
    git -C "$source_directory" ls-files | tar -c -C "$source_directory" -T - | tar -x -m
    sed -i "s/CELLS_PER_ROW: usize = 4/CELLS_PER_ROW: usize = $1/" crates/blindlist-table/src/geometry.rs
    patch -p1 --forward < experiments/records_per_row.patch
    cargo build --release -p blindlist-scan -p blindlist-client --example scan_rate --example measure_client
}

run_variant() {
    cd "$output_directory/v$1"
    case $2 in
    load) cargo test --release -p blindlist-table --lib print_load_at_first_failure -- --nocapture ;;
    client) for records in 1000000 16000000; do
        target/release/examples/measure_client bytes $records | sed -n 1p
        target/release/examples/measure_client cpu $records 256
    done ;;
    scan) BARRIER_DIRECTORY=$barrier_directory SCAN_CPU=$6 target/release/examples/scan_rate "$3" "$4" "$5" ;;
    esac | sed "s/^/$1 per row: /"
}

barrier_directory=$(mktemp -d)
trap 'rm -r "$barrier_directory"' EXIT
for cell_count in 2 4 8; do
    if [ "$2" = build ]; then build_variant $cell_count; else run_variant $cell_count "${@:2}"; fi &
done
wait
