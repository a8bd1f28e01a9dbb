#!/usr/bin/env bash
# The case of stolen_pending_key_of_other_generation.sh, in which generation 2 signs its earlier request without another rotation.
SKIPS_ROTATION=true exec bash "$(dirname "$0")/stolen_pending_key_of_other_generation.sh" "$@"
