# Bug 1200: a publisher's crash during a large update stopped all `fleet` clients

**Found by.** An independent tester of the core, with a checked record of requests.

**How it showed.** The publisher was killed once a store had staged 1,000 additions. The stores saved that version, and the mirror stayed at its parent. When the parent expired, agents refused unlisted URLs with `too_many_lookups`, although all operator nodes were ready.

**Cause.** Only the publisher writes static files, and it did so after the version was saved. The lanes carry no delta of that size.

**Fix.** The publisher writes such a delta with its signed manifest before it proposes the version, under a name that follows from the version's ID. A client whose source has no pointer to the served child of its prefilter after half the freshness bound fetches that file. It needs no receipts, since both operators serve that ID. Holding the version back at the stores instead would only have shortened the interval, and the lanes would need hours.

**Test.** The scenario `publisher_crash_leaves_no_prefilter`, with a running and a new agent.

**Cost.** Each large delta is stored twice, and its proposal waits for one more write, at most 15 s. A client at an outdated mirror sends one more request in each attempt. Clients of earlier releases, and clients without links, still wait for a publisher. A mirror that lacks the file, such as one on the lost host, cannot help.

**Failed attempts.** The client first asked for the file at once. `cache_that_keeps_errors_and_the_pointer_sees_no_request_for_a_missing_file` showed that a mirror that is merely late then gets requests for a missing file.
