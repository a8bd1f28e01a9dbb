# Bug 501: A client on streams never recovered from an outage of three ticks

**Found by.** An independent tester, in a recorded run at the 30 s tick.

**Symptom.** Where UDP was blocked, an agent stayed `operator_unreachable` after its frontends or its network had been down for about three ticks, or
after a start behind a captive portal. It needed a tick above 6 s and at least two groups.

**Cause.** The first request to a new address goes by UDP, and its stream opens afterwards. That request still counted as silence of the frontend.
With a tick above the timeout, the next tick therefore started another trial of a group, which moved both members to new addresses and closed the
unused streams. No request ever travelled on a stream again.

**Fix.** A request that goes to blocked UDP before the first attempt to connect a stream starts no timeout, so every trial lasts until it has had a
request on a stream. That also covers groups of one frontend and moves to another group. The frontend that a trial displaces keeps its stream.

**Test.** `scenarios/network/stream_agent_never_recovers.py`, with each of its three triggers. The simulator has no streams.

**Cost.** While UDP is blocked or both operators are silent, a trial takes two ticks instead of one, and a client may hold a third, idle stream to
that operator.
