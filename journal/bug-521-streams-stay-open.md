# Bug 521: A client stayed on streams although UDP worked

**Found by.** Independent testers of the product's contracts with the network and of recorded histories.

**Symptom.** An IPv6-only client stayed on streams after one failed lookup of a `udp://` endpoint's name. After a second UDP outage, streams stayed
open for over 60 ticks of 500 ms.

**Cause.** The name was resolved only when the path was created. The hold on streams, which prevents flapping, started at 60 s whatever the tick,
doubled up to an hour and never fell.

**Fix.** The address is chosen again 10 s after a request that UDP has not answered, which also follows a changed address. The hold starts at two
ticks (at least 10 s; 60 s at the real tick, as before), and falls by the time for which UDP works.

**Test.** `scenarios/network/udp_endpoint_resolved_once.py`, `scenarios/network/streams_stay_open.py`, and
`rare_failures_of_udp_do_not_delay_the_return_to_it`.

**Cost.** A client without a route to a frontend's own address repeats the name lookup at most once per request and per 10 s while UDP is unanswered.
