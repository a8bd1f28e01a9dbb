# Bug 609: two requests in one batch lost slots without any fault

**Found by.** A developer's campaign of new seeds.

**How it showed.** Seeds 10004880, 10006706 and 10007743 each lost two slots at a tick of 250 ms. No check was refused, since lost lookups are repeated.

**Cause.** Jitter made a request miss its batch, so the next batch took it and its successor. If a tick exceeds the range in which a response may leave,
both are due in one response, which has room for only an eighth more than one request.

**Fix.** At such a tick the second request waits for the session's next batch, unless that would miss its deadline.

**Test.** `two_requests_before_one_batch_lose_no_slot`.

**Cost.** The session's later requests may wait one more tick, within the deadline. A pending request has 8 more bytes. The tick of 30 s is unaffected.

**Wrong guess.** All three seeds have a pool and a schedule of worker faults, which suggested the fix of bug 503. The frontends had refused nothing.
