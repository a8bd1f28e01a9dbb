#!/usr/bin/env bash
# The case RESTORES_ROOT of expired_stolen_key_is_renewed.sh (bug 1421).
RESTORES_ROOT=true exec bash "$(dirname "$0")/expired_stolen_key_is_renewed.sh" "$@"
