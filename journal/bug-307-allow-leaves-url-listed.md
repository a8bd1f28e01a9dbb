# Bug 307: `allow` succeeded and left a URL listed

**Found by** a review of the manual, and an independent tester of the publisher.

**Symptoms.** `allow host` exited with 0 while `host/kit` stayed listed. An allowlisted URL with `..%2F` was listed again by an entry for its path before decoding.

**Cause.** The list has only hashes, which do not show an entry's host. The allowlist had only the canonical expression.

**Fix.** The allowlist keeps every expression of a URL. After saving a host or directory, the publisher parses the feeds for URLs below it and looks them up. `allow` names those that are listed, and fails.
It does not unlist them, since a harmless shared host can have harmful pages.

A first search of the raw text missed a URL in two columns and the end of a long JSON line, so it now uses the importer.

The search also missed the entries of a feed whose file was missing, outdated, held, or changed since the last poll. `allow` now polls first, and fails with the fault of such a feed.

Entries of `publish` and of a first list have no file to search. Their state now has a tag, five bytes of a SHA-256, for each host and directory that covers them. `allow` counts the listed entries
with the tags of its argument, and fails. The tags travel with a rollback, a forwarded request and `--feed-state`. Storing the text was rejected: it has no useful bound, and operators could read the URLs.

A rollback can list an entry whose feed has withdrawn it, and which has neither text nor tags. While there is one, `allow` of a host fails, as it does for a missing file.

**Still open.** An entry that came as a bare hash is missed: through the socket, from an export without feed state, or from an earlier release. No search can find it. The publisher has only its SHA-256,
and cannot tell the hash of `host/PATH` from that of another site without guessing the path. Publishing the file again adds the tags.

An attempt failed `allow HOST` while any listed entry has neither a feed nor tags. It caught the bare hash, but the stored state of such an entry equals that of a published `bare.example`, which has no parent.
So every `allow HOST` failed on a list with one such name, and so did four tests of `narrower_entries.rs`. It was undone. A marker for bare hashes would only move that failure to every list that has one.

**Tests.** `narrower_entries.rs` of `blindlist-sources`, `entries_of_feeds_below_an_allowed_host_are_found`, `entries_below_an_allowed_host_are_found_in_two_columns_and_in_a_long_line`, `entry_that_covers_only_the_requested_path_of_an_allowlisted_url_is_held`, `search_below_an_allowed_host_fails_while_a_feed_lists_entries_that_its_file_lacks`, and four scenarios.
`known_issue_307_entry_that_was_sent_as_a_hash_is_found` is expected to fail.

**Cost.** `allow` of a host imports the changed feeds, parses every feed and reads the state of every entry, after its version is saved. It fails while a feed lists entries that its file lacks.
A tagged entry takes 36 bytes and 5 for each tag, which is 41 for `host.example/page`. In one run, the seed file of 500,000 URLs with three tags and no detail grew from 17 to 43 MB. The first `publish` of an existing list replicates that once. Operators can test a guessed host against the tags.
With 16 million tags, one `allow HOST` in 70,000 fails for another host's entry. A publisher of an earlier release refuses a request with tags.
