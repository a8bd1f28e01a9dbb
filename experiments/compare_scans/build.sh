#!/usr/bin/env bash
# Links several versions of crates/blindlist-scan/src into OUTPUT_DIRECTORY/target/release/compare (see main.rs).
#
# [PROGRAM=version_mix] experiments/compare_scans/build.sh OUTPUT_DIRECTORY NAME=SOURCE_DIRECTORY...
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")
output_directory=$(realpath -m "$1")
shift
table="blindlist-table = { path = '$root/crates/blindlist-table', features = ['builder'] }"
dpf="blindlist-dpf = { path = '$root/crates/blindlist-dpf' }"
mkdir -p "$output_directory"
cp -n "$root/Cargo.lock" "$output_directory"
{
    echo '[workspace]'
    sed -n "/^\[workspace\./,\$ { s|path = \"|&$root/|; p }" "$root/Cargo.toml"
    printf '%s\n' '[package]' 'name = "compare"' 'edition = "2024"' \
        '[[bin]]' 'name = "compare"' "path = '$root/experiments/compare_scans/${PROGRAM:-main}.rs'" \
        '[dependencies]' 'rand_chacha.workspace = true' "$table" "$dpf"
} > "$output_directory/Cargo.toml"
for version in "$@"; do
    name=${version%%=*}
    mkdir -p "$output_directory/$name"
    ln -sfn "$(realpath "${version#*=}")" "$output_directory/$name/src"
    sed "s/^name = .*/name = '$name'/" "$root/crates/blindlist-scan/Cargo.toml" > "$output_directory/$name/Cargo.toml"
    echo "$name = { path = '$name' }" >> "$output_directory/Cargo.toml"
done
echo "list_versions!(${*%%=*})" > "$output_directory/versions.rs"
cargo build --quiet --release --manifest-path "$output_directory/Cargo.toml" --target-dir "$output_directory/target"
