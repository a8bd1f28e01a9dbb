# Bug 3051: a downloaded page counted as the whole feed

**Found by** two independent tests, contracts 2 and feeds 7.

**How it showed.** A TAXII page with `"more": true`, or an export without its trailer, removed 40 of 100 entries without a fault.

**Cause.** A whole response set `is_complete`, which overrides the file's own statement.

**Fix.** The transfer is a fact of its own. A page never removes an entry, also after `removal_delay`, and always has a fault. `publish` warns if all of its files are such pages. A configured `is_complete` keeps its meaning.

**Test.** `whole_response_that_states_that_it_is_partial_removes_nothing`, and the scenario `downloaded_page_counts_as_whole_feed`. `expired_indicators_leave_…` expected `ok` for a page, and now expects `truncated` with the same entries.

**Cost.** An indicator that a page revokes stays listed until the collection fits one response.
