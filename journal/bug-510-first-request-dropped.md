# Bug 510: A client whose first request of each session was dropped never recovered

**Found by.** The simulator (seed 200618), whose attack was then softened; an independent tester of the lookup path reproduced it on real processes.

**Symptom.** After an outage in which only handshakes passed, a relay that dropped the first sealed request of each session kept the client without a
slot for 20 ticks and 40 sessions.

**Cause.** After a lease timeout with handshakes but no status, a handshake no longer restarted the member's timeout, so each session got one request.
The regression test found a second cause at the 30 s tick, which the script's 6.5 s tick hid: the frontend forgot a pending session after 1.25 ticks
and 5 s, before the second request.

**Fix.** Every new session gets both timeouts, while the member still counts as silent. A frontend keeps a pending session for one more tick.

**Test.** `client_recovers_although_the_first_request_of_each_session_is_dropped`, with one and with two groups; it still failed with the client's fix
alone. `scenarios/network/first_request_dropped.py`.

**Cost.** Under a sustained flood of hellos a frontend holds 1.7 times as many pending sessions: by calculation up to 2.4 GB instead of 1.4 GB at
700,000 leases.
