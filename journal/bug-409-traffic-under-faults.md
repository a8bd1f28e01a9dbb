# Bug 409: traffic varied under faults

**Found by.** Four independent testers.

**How it showed.** Jitter of 180 ms at a tick of 200 ms lowered the responses to 88%. A stream's missed ticks left together, up to 34. A full log pipe
stopped a store. A restarted frontend answers a hello with one short datagram.

**Cause.** A session followed each request to another batch, and in a short tick those moves wrap around. The streams' queue had no bound. The sending
thread wrote log lines itself.

**Fix.** A session whose whole tick is within the deadline keeps its batch. A stream sends only its newest tick, and none older than 1 s. Servers and
agents log through a queue of 1,024 lines.

A restarted frontend has lost the session, and a full response to an unproved address would make it an amplifier. The connection ID that it gives a client now holds a
24-bit MAC of the client's address and route, under a key that outlasts the restart. A probe presents that ID, so the reply to it is padded to the shape of a response.
Clients and messages are unchanged. Whoever has received at an address, or seen its traffic, can repeat the proof, so it counts only for one lease timeout after a start,
and for a reply of at most eight times the probe. In `fleet` that ratio is under four.

**Open.** If the tick is at most the deadline, a client probes only after a timeout, and the restarted frontend sends it nothing until then. The frontend has no keys for
such a request, and the request has no hello. A probe in every request would still leave the ticks of one deadline without a share to send. After two timeouts a client
sends a plain hello, whose reply is short, as at the start of a link. None of this depends on a lookup.

**Test.** `jitter_moves_no_session_whose_tick_is_within_the_deadline`; the scenarios `request_jitter_changes_response_rate`, `stream_responses_burst`,
`blocked_log_stops_sending` and `response_count_after_restart`. `restarted_frontend_sends_the_same_datagrams_in_every_long_tick` failed with one datagram of 350 bytes in place of two of 903.
`restarted_listener_pads_only_its_reply_to_a_proved_address` covers the limits. The simulator's checker accepts a padded reply only for an address and route that an earlier start
has answered. `audit` counts it as a tick, or as part of an admission if a status follows (`padded_handshake_reply_is_a_tick_or_begins_an_admission`).
`known_issue_409_restarted_frontend_sends_the_same_datagrams_in_every_short_tick` and the scenario
`response_size_after_restart`, whose tick is 500 ms and whose response has nine times the bytes of a request, are expected to fail.

**Cost.** In such a short tick a request may wait up to one tick. A stalled log reader loses lines. Each hello costs a frontend one or two more hashes.
Sessions that began at a frontend of an earlier release have no proof, so the restart that upgrades it still sends short replies.
