#!/usr/bin/env bash
# ANS5 (bug 1801): `seed_clock_repeats_restore_number`, if the site has had an earlier `init seed`.
# With --small-offset the clock is only 50 s ahead.
# variant: --small-offset
export is_repeated_seed=true
[[ " $* " != *" --small-offset "* ]] || export clock_offset=+50
exec bash "$(dirname "$0")/seed_clock_repeats_restore_number.sh" "$@"
