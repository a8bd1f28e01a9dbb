# Bug 516: Reordered requests lost slots without any packet loss

**Found by.** An independent tester of the lookup path.

**Symptom.** In profile `small`, with each request delayed by 0 to 180 ms, 10 to 19% of the slots were lost.

**Cause.** A frontend ignored every request below the newest sequence number. With that fixed, 4% were still lost in the simulator: the client gave a
slot up as soon as the third later request was answered, which is 150 ms in that profile.

**Fix.** A frontend accepts each of the 32 preceding sequence numbers once, within the request rate, and only if the skip over it was within the rate
of sequence numbers, so a client still cannot choose its priorities.
For a minute after it has seen answers out of order, the client waits for the requests of half a deadline before it gives an overtaken slot up. Always
waiting that long failed `lost_request_is_retried_before_its_deadline`.

**Test.** `requests_that_their_successors_overtake_lose_no_slot` (22% lost before),
`overtaken_request_is_accepted_once_and_only_after_a_conforming_successor`, and `scenarios/network/reordered_requests_are_dropped.py`.

**Cost.** On a path that reorders, the lookup of a slot that is really lost is repeated up to half a deadline later. Profile `fleet` is not affected.
