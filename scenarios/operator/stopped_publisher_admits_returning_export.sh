#!/usr/bin/env bash
# expected-failure: 2205
# COM5 (rest of bug 2205): `returning_site_accepts_old_export`, if the publisher of generation 1 is stopped during `init seed`.
export is_publisher_stopped=true
exec bash "$(dirname "$0")/returning_site_accepts_old_export.sh" "$@"
