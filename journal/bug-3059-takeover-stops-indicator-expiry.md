# Bug 3059: an unchanged STIX file was `outdated` after a takeover

**Found by** an independent test, feeds 5.

**How it showed.** 20 expired indicators stayed listed, and 20 valid ones were missing.

**Cause.** A successor compared the entries, which depend on the time of the import.

**Fix.** The state has a digest of the last imported bytes, and a file with those is never outdated. See [the design](feed-history.md).

**Test.** `successor_starts_and_ends_the_indicators_of_the_file_that_was_imported_last`.

**Cost.** Each publisher reads each new file once more.
