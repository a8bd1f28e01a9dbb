#!/bin/bash
# Builds every form of the `fleet` slot and measures it. See journal/located-slots.md.
#
# usage: experiments/slot_forms.sh OUTPUT_DIRECTORY build | loss FORM_PATTERN FAULT_PATTERN | report | scan RECORDS CPU
#
# `loss` runs three seeds of each form and fault whose names match the two regular expressions, six at a time.
# `scan` runs three builds at the same time on one CPU, as records_per_row.sh does, on whole rows.
set -euo pipefail
source_directory=$(dirname "$(realpath "$0")")/..
output_directory=$(realpath "$1")

# Name, build and environment. `slot_switches.patch` reads DISABLED, and the measuring test reads the rest.
forms='released rows1024 IS_PAIRED=1 FRONTENDS_PER_CLIENT=1 LANE_BYTES=400 DISABLED=adoption,stagger,probing,late
paired_two_frontends rows1024 IS_PAIRED=1 DISABLED=adoption,stagger,probing,late
located_one_frontend rows1024 FRONTENDS_PER_CLIENT=1 DISABLED=code,adoption,stagger,probing,late
located_two_frontends rows1024 DISABLED=code,adoption,stagger,probing,late
plus_code rows1024 DISABLED=adoption,stagger,probing,late
plus_adoption rows1024 DISABLED=stagger,probing,late
plus_stagger rows1024 DISABLED=probing,late
plus_probing rows1024 DISABLED=late
final rows1024 DISABLED=
without_located rows1024 IS_PAIRED=1
without_second_frontend rows1024 FRONTENDS_PER_CLIENT=1
without_code rows1024 DISABLED=code
without_adoption rows1024 DISABLED=adoption
without_stagger rows1024 DISABLED=stagger
without_probing rows1024 DISABLED=probing
without_rekey_deferral rows1024 DISABLED=deferral
one_datagram_512 rows512 LANE_BYTES=158
one_datagram_256 rows256 LANE_BYTES=190'
hour='CLIENT_COUNT=560 TICK_COUNT=121'
faults="loss_1 LOSS_PERCENT=1
loss_3 LOSS_PERCENT=3
loss_5 LOSS_PERCENT=5
bursts_100ms LOSS_PERCENT=3 BURST_MS=100
bursts_2s LOSS_PERCENT=3 BURST_MS=2000
killed IS_FRONTEND_KILLED=1
cut_off IS_FRONTEND_CUT_OFF=1
slow_path ROUND_TRIP_MS=900
hour_loss_1 $hour LOSS_PERCENT=1
hour_loss_3 $hour LOSS_PERCENT=3
hour_loss_5 $hour LOSS_PERCENT=5
hour_killed $hour IS_FRONTEND_KILLED=1
hour_cut_off $hour IS_FRONTEND_CUT_OFF=1"

# usage: build_variant CELLS_PER_ROW PATCH
build_variant() {
    local directory=$output_directory/rows$((256 * $1))
    mkdir -p "$directory" && cd "$directory"
    git -C "$source_directory" ls-files | tar -c -C "$source_directory" -T - | tar -x -m
    cat "experiments/$2" experiments/records_per_row.patch | patch -p1 --forward
    sed -i "s/CELLS_PER_ROW: usize = 4/CELLS_PER_ROW: usize = $1/" crates/blindlist-table/src/geometry.rs
    cargo build --release -p blindlist-scan --example scan_rate
    cp "$(cargo test --release -p blindlist-server --test lookup_path --no-run --message-format json |
        jq -r '.executable // empty')" lookup_path
}

list_runs() {
    grep -E "^($1) " <<<"$forms" | while read -r form build form_environment; do
        grep -E "^($2) " <<<"$faults" | while read -r fault fault_environment; do
            for seed in 1 2 3; do
                echo "env $form_environment $fault_environment SEED=$seed $build/lookup_path --ignored --nocapture" \
                    "measure_slots_on_time > results/$form.$fault.$seed"
            done
        done
    done
}

cd "$output_directory"
case $2 in
build)
    build_variant 4 slot_switches.patch
    build_variant 2 one_datagram.patch
    build_variant 1 one_datagram.patch
    ;;
loss)
    mkdir -p results
    list_runs "$3" "$4" | xargs -P 6 -I '{}' sh -c '{}'
    ;;
report)
    # A slot that was not sent counts as failed.
    grep -r '^{' results | jq -cRn '
        [inputs | capture("results/(?<name>[^:]*)\\.\\d:(?<json>.*)") | {name} + (.json | fromjson)
         | .failed_count = (.failed_counts | add) + .unsent_count]
        | group_by(.name)[]
        | {name: .[0].name, hourly_bytes: .[0].hourly_bytes,
           on_time_percent: ([0, 100 - 100 * (map(.failed_count) | add) / (map(.slot_count) | add)] | max),
           failed_by_seed: map(.failed_count), late_count: (map(.late_count) | add),
           worst_tick_percent: (map(100 - 100 * (.failed_counts | max) * (.failed_counts | length - 1) / .slot_count) | min)}'
    ;;
scan)
    barrier_directory=$(mktemp -d)
    trap 'rm -r "$barrier_directory"' EXIT
    for build in rows1024 rows512 rows256; do
        BARRIER_DIRECTORY=$barrier_directory SCAN_CPU=$4 $build/target/release/examples/scan_rate "$3" 1 0 |
            sed "s/^/$build: /" &
    done
    wait
    ;;
esac
