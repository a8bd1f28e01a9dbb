# Bug 3251: A pipelined Safe Browsing request got the answer to the next one

**Found by** an independent test, client limits 1.

**Symptom.** Two short v5 requests preceded one with a line above 64 KiB. The second got status 200 without threats for a listed URL.

**Cause.** `LongQueryStream` put the removed query in one slot per connection, and the next request that hyper dispatched took it. hyper reads ahead, so that could be an earlier request.

**Fix.** The rewritten line has a random token as its query, and only the request with that token gets the long one. A pipelined long line that the stream does not see from its start still gets 414.

**Tests.** `scenarios/agent/pipelined_request_gets_other_answer.py`.
