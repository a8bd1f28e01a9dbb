# Bug 3004: publishing an export changed the list and its decisions

**Found by** an independent test, feeds 8 and 17.

**How it showed.** Entries such as `203.0.113.5/64` were removed, and `host/*` became the whole host. Expiring entries and the exceptions of an expiring `allow` became permanent. Bare hashes and allowlisted published entries were lost too.

**Cause.** Import read each expression as a person's text, and the replacement read each line as a new permanent statement.

**Fix.** A line whose `url` has its `hash` is exact, and `publish` takes one without a URL by its hash. The publication of an export replaces only the records that differ, and is refused if a line is unreadable.

**Tests.** `entry_model.rs`, `exported_url_is_verbatim_…`, `exported_hash_without_a_url_…`, `export_does_not_publish_the_exception_of_the_allowlist`, and the scenarios `export_round_trip_changes_list` and `export_round_trip_ends_expiries`.

**Cost.** Removing an allowlisted entry from an export has no effect, so that takes a delete. The request has a new optional field, which a publisher of an earlier release refuses.
