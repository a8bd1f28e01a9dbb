# Bug 849: a provisional session counted as silence

**Found by.** An independent tester of recorded histories.

**How it showed.** After a root rotation, an agent behind a slow proxy refused its checks with `no_response` after a change of network.

**Cause.** Since bug 403, such a join needs a provisional session, whose round trips counted towards the operator's 2.8 s.

**Fix.** The first provisional session of new links restarts that time, once.

**Test.** `operator_that_answers_a_provisional_session_is_not_unreachable`.

**Cost.** An impostor can delay `operator_unreachable` by 2.8 s.
