# Bug 307: `allow` succeeded and left a URL listed

**Found by** a review of the manual, and an independent tester of the publisher.

**Symptoms.** `allow host` exited with 0 while `host/kit` stayed listed. An allowlisted URL with `..%2F` was listed again by an entry for its path before decoding.

**Cause.** The list has only hashes, which do not show an entry's host. The allowlist had only the canonical expression.

**Fix.** The allowlist keeps every expression of a URL. After saving a host or directory, the publisher parses the feeds for URLs below it and looks them up. `allow` names those that are listed, and fails.
It does not unlist them, since a harmless shared host can have harmful pages.

A first search of the raw text missed a URL in two columns and the end of a long JSON line, so it now uses the importer.

The search also missed the entries of a feed whose file was missing, outdated, held, or changed since the last poll. `allow` now polls first, and fails with the fault of such a feed.

**Still open.** The search misses every entry whose text the publisher lacks.

| Entry | Can it be fixed? |
|---|---|
| Already saved, sent through the socket, or seeded from an export | No. The publisher has only its SHA-256, and cannot tell the hash of `host/PATH` from that of another site without guessing the path |
| From a later `publish` or first list | Yes, by storing its text or host in each version. That is not built |

The text fits the state's limit of 320 bytes per record only with short details; OpenPhish's URLs have 42 bytes on average. Each entry of `publish`, which has no state now, would
replicate over 70 more bytes, and operators could read the URLs. A file on the publisher's host would be lost in a failover.
Failing every `allow HOST` on a list with such entries would make its exit status meaningless.

**Tests.** `entries_of_feeds_below_an_allowed_host_are_found`, `entries_below_an_allowed_host_are_found_in_two_columns_and_in_a_long_line`, `entry_that_covers_only_the_requested_path_of_an_allowlisted_url_is_held`, `search_below_an_allowed_host_fails_while_a_feed_lists_entries_that_its_file_lacks`, and two scenarios.
`known_issue_307_published_entry_below_an_allowed_host_is_found` is expected to fail.

**Cost.** `allow` of a host imports the changed feeds and parses every feed once, after its version is saved. It fails while a feed lists entries that its file lacks.
