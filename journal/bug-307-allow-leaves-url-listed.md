# Bug 307: `allow` succeeded and left a URL listed

**Found by** a review of the manual, and an independent tester of the publisher.

**Symptoms.** `allow host` exited with 0 while `host/kit` stayed listed. An allowlisted URL with `..%2F` was listed again by an entry for its path before decoding.

**Cause.** The list has only hashes, which do not show an entry's host. The allowlist had only the canonical expression.

**Fix.** The allowlist keeps every expression of a URL. After saving a host or directory, the publisher searches the text of the feeds for URLs below it and looks them up. `allow` names those that are listed, and fails.
It does not unlist them, since a harmless shared host can have harmful pages.

**Still open.** The publisher never has the text of entries from `publish` or the first list, and a hash cannot be inverted. Finding future ones would need a host tag in every request, seed and entry, which was not attempted.
The search also misses a feed whose file is unreadable, a URL that is split over two columns, and the part of a line beyond `MAX_URL_BYTES`, as in a large JSON array.

**Tests.** `entries_of_feeds_below_an_allowed_host_are_found`, `entry_that_covers_only_the_requested_path_of_an_allowlisted_url_is_held`, and two scenarios.
`known_issue_307_published_entry_below_an_allowed_host_is_found` is expected to fail.

**Cost.** `allow` of a host reads every feed once, after its version is saved.
