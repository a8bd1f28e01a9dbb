# Bug 3052: invalid settings replicated a token

**Found by** two independent tests, contracts 3 and feeds 15.

**How it showed.** `[vendor.recent]` without quotes, `URL =` or `headers =` put a token on all six stores.

**Cause.** Only a top-level `url` was replaced by its digest, and tables were replicated before they were parsed.

**Fix.** An invalid table is replicated as a marker, and its fault comes from the local file. A table that is named by a URL is refused. The first poll also removes the invalid tables of an earlier release from the newest version; earlier versions keep them until their retention ends.

**Test.** `no_mistake_in_the_settings_replicates_a_token`, and the scenario `invalid_settings_replicate_token`.
