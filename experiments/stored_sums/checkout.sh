#!/usr/bin/env bash
# Usage: checkout.sh DIRECTORY
# Creates DIRECTORY with the workspace of the commit that stored_sums.patch applies to, and applies the patch.
set -euo pipefail
base_commit=191e46e82a92936862b13464abc7052aa98bd56a
experiment_directory=$(realpath "$(dirname "$0")")
output_directory=${1:?usage: checkout.sh DIRECTORY}

mkdir "$output_directory"
git -C "$experiment_directory/../.." archive "$base_commit" | tar -x -C "$output_directory"
patch --quiet -d "$output_directory" -p1 <"$experiment_directory/stored_sums.patch"
