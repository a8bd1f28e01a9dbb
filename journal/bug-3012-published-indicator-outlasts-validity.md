# Bug 3012: a STIX indicator of `publish` stayed listed after its `valid_until`

**Found by** the authors, who had recorded it as a limit.

**How it showed.** `publish` warned with the time of the next expiry, and removed nothing then.

**Cause.** A publication had at most one expiry time for all its records.

**Fix.** Import gives each entry the latest end of its current indicators. A publication or a first list stores it as an expiring decision, so a feed or a permanent update of that entry outlasts it.

**Tests.** `each_current_indicator_keeps_its_own_end`, `published_indicator_ends_at_its_valid_until_…`, and the scenario `published_indicator_outlasts_validity`.

**Cost.** Such an entry takes five more bytes. An indicator that is not valid yet is still skipped with a warning.
