# Bug 409: traffic varied under faults

**Found by.** Four independent testers.

**How it showed.** Jitter of 180 ms at a tick of 200 ms lowered the responses to 88%. A stream's missed ticks left together, up to 34. A full log pipe
stopped a store. A restarted frontend answers a hello with one short datagram.

**Cause.** A session followed each request to another batch, and in a short tick those moves wrap around. The streams' queue had no bound. The sending
thread wrote log lines itself.

**Fix.** A session whose whole tick is within the deadline keeps its batch. A stream sends only its newest tick, and none older than 1 s. Servers and
agents log through a queue of 1,024 lines.

**Open.** The restarted frontend. It has lost the session, and a full response to an address that no handshake has proved would make it an amplifier.
A fix needs a proof of the address in the hello that outlasts a restart, which changes the handshake. It was not attempted. The reply depends on no
lookup.

**Test.** `jitter_moves_no_session_whose_tick_is_within_the_deadline`; the scenarios `request_jitter_changes_response_rate`, `stream_responses_burst`
and `blocked_log_stops_sending`. `response_size_after_restart` is expected to fail.

**Cost.** In such a short tick a request may wait up to one tick. A stalled log reader loses lines.
