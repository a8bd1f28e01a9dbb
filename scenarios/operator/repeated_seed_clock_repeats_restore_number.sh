#!/usr/bin/env bash
# expected-failure: 1801
# ANS5 (bug 1801): `seed_clock_repeats_restore_number`, if the site has had an earlier `init seed`.
export is_repeated_seed=true
exec bash "$(dirname "$0")/seed_clock_repeats_restore_number.sh" "$@"
