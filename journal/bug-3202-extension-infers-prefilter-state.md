# Bug 3202: the extension infers the prefilter's state, and its timeout ends checks

**Found by.** An independent test, connectors 2, 4, 5 and 7.

**How it showed.** A verified "listed" that came after 4 s was dropped. A read of 6 s released a URL that the prefilter lists. An outage replaced the later pages of a false match, with their input. A prefilter from the mirror caused no check of the open tabs.

**Cause.** The socket did not say whether a check had met the prefilter, whether a cached answer had a match, or which prefilter was in use. The extension guessed that from heartbeats and from the URLs that it had seen.

**Fix.** The agent states all three: `waiting`, `filter_matches` and `filter_version` ([design](agent-states-prefilter.md)). The timeout starts at `waiting` and gives a pending verdict, so pages, frames and downloads still get the final one. False matches are recorded by expression.

**Test.** `faults`: "replaces a page and empties a frame whose verdicts follow ...", "warns about a download whose verdict follows ...", "holds a request in an outage until ...", "keeps the later pages of a false match ...", "checks the open tabs again ...". `agent.test.js`, three tests in `cli/protection.rs`, and `wait_is_reported_once_and_only_after_a_prefilter_without_a_match`.

**Cost.** One more event for each check that waits for lookups. The agent's own `timeout` now blocks in an outage too, since a check that is still held then has not met the prefilter.
