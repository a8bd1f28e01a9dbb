# Bug 511: Clients that joined together took long to recover, and took the slots of admitted ones

**Found by.** The project's own runs with many clients; an independent tester of the lookup path reproduced both.

**Symptom.** Of 300 clients that started during an outage, 10% had a slot in the second tick after it, and all only in the fifth. 45,000 simultaneous
joins at frontends that shared one CPU left 1,500 admitted clients without a slot on time for 30 to 90 s.

**Cause.** Clients that recover together send their first slot together. The batches at that time were full, the frontend answered `Full`, and the
clients took the whole service for full and backed off.
In the storm, repeated hellos and the requests of sessions shared one socket queue. It overflowed, and delayed every request by seconds.

**Fix.** A client ignores `Full` for that one request, and asks again with its second slot, which has a random phase.
A frontend has a second socket on its public port (`SO_REUSEPORT` with a filter on the sealed flag), which gets the hellos. The driver reads it only
while no other socket has a backlog, and yields the CPU after each full batch of them. Shedding by queueing delay was not built: it needs a threshold
that ordinary batch work also reaches.

**Test.** `clients_whose_first_slot_after_an_outage_finds_no_batch_are_served_in_the_next_tick` (126 of 150 unserved before),
`datagram_with_priority_is_delivered_before_an_earlier_flood_without`, and the scenarios `lookup/clients_start_during_outage.py` and
`lookup/join_storm.py`. The storm was measured once each on four CPUs instead of the scenario's five: 60.6% of the admitted clients' slots
were on time before, and 100% after.

**Cost.** Under such overload, joining clients wait longer: all had a lease after about 90 s, where 99% had one after 60 s before. A flood of forged
sealed datagrams still shares the sessions' queue.
