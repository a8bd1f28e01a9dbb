# Bug 3071: STIX host names were dropped

**Found by** an independent test, contracts 5.

**How it showed.** `hostname:value` was skipped, and silently so beside `OR`.

**Cause.** The path was unknown, and nothing reported an unknown alternative.

**Fix.** It and OpenCTI's spelling are locations. Any other alternative has a warning with its line.

**Test.** `host_name_is_listed_and_an_alternative_that_is_no_location_has_a_warning`.
