#!/usr/bin/env bash
# expected-failure: 1803
# COM5 (rest of bug 1803): `lost_tombstone_lets_export_seed`, with `export --version` of a stopped publisher.
export is_export_unconfirmed=true
exec bash "$(dirname "$0")/lost_tombstone_lets_export_seed.sh" "$@"
