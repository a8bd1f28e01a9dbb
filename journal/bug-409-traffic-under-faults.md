# Bug 409: traffic varied under faults

**Found by.** Four independent testers.

**How it showed.** Jitter of 180 ms at a tick of 200 ms lowered the responses to 88%. A stream's missed ticks left together, up to 34. A full log pipe
stopped a store. A restarted frontend answers a hello with one short datagram.

**Cause.** A session followed each request to another batch, and in a short tick those moves wrap around. The streams' queue had no bound. The sending
thread wrote log lines itself.

**Fix.** A session whose whole tick is within the deadline keeps its batch. A stream sends only its newest tick, and none older than 1 s. Servers and
agents log through a queue of 1,024 lines.

**Open.** The restarted frontend. It has lost the session, and a full response to an address that no handshake has proved would make it an amplifier.
The reply depends on no lookup. If the tick is at most the deadline, the client also sends no hello until a timeout, so the frontend has nothing to answer.

**Failed attempts.** Commit 713ef8d put a 24-bit MAC of the address into the connection ID, and padded the reply to a probe that presented it. In `fleet` a tester counted 7,208 of 7,208 padded replies.
But whoever has once seen that ID can repeat it, which gave up the promise that a frontend amplifies nothing (up to eight times, for one lease timeout after a start). The change also had to loosen
the simulator's response checker and `audit`, which then accepted any number of such replies (bug 1845). It is undone.

**Test.** `jitter_moves_no_session_whose_tick_is_within_the_deadline`; the scenarios `request_jitter_changes_response_rate`, `stream_responses_burst`
and `blocked_log_stops_sending`. `response_size_after_restart` is expected to fail.

**Cost.** In such a short tick a request may wait up to one tick. A stalled log reader loses lines.

**Closed.** [The design's entry](schedules.md#joins-and-restarts-are-limits-of-constant-traffic-bugs-409-and-410) has what became of the open part, and its present tests.
