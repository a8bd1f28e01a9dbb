# Bug 608: the simulator's observer dropped an authentic request

**Found by.** A developer's campaign of new seeds.

**How it showed.** In seed 10002729 a response came 31.75 s after the previous one, apparently without a request in between.

**Cause.** The request had arrived 1.7 s late, and moved its session as specified. The observer compared the frontend's count of unauthenticated datagrams
with its value at the previous observed request. A misbehaving session, which is not observed, had raised it, so the request counted as forged.

**Fix.** The observer reads the count before and after each datagram. No checker's limit has changed, and the product was correct.

**Test.** `request_after_an_unauthenticated_datagram_is_observed`.
