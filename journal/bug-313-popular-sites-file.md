# Bug 313: a reload and `init seed` ignored `popular_sites_file`

An independent tester of the publisher got a host of that file listed after `SIGHUP`, and in a first version. Only the publisher's start read the file.

One function now reads it for the start, each reload and `init seed --list`. A reload reads it outside the link thread, and is refused if it is unreadable.
Entries that are already listed stay listed.

Tests: `reload_ignores_popular_sites.py` and `seed_ignores_popular_sites.py` in `scenarios/publisher`.
