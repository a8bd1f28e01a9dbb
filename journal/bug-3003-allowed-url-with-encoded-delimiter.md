# Bug 3003: an allowlisted URL with `%3F` or `%5C` was listed again

**Found by** an independent test, feeds 6.

**How it showed.** A feed later listed its host. The URL got an exception, which clients ignore for a path with two readings.

**Cause.** `allow` recorded a URL for the hold only if its second reading had further expressions.

**Fix.** It records each expression for which `is_entry_cancelled`, the test of the clients, is false.

**Tests.** `entry_that_covers_an_allowlisted_url_with_an_encoded_delimiter_is_held`, and the scenario `allowed_url_with_encoded_delimiter`.

**Cost.** The allowlist has only the decoded form, so an earlier `allow` of such a URL must be repeated.
