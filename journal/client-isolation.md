# An admitted client can slow only itself

## Problem

A review of `302496a` found these faults with `fleet`'s default settings.

| Steps | Result |
|---|---|
| One address moves 387 sessions to a new batch in every batch tick | No new client of the group is served, with 1% of its leases in use |
| 128 such sessions send slots of the highest priority | The other clients on those workers' links lose every slot |
| A lease whose rate is exhausted gets a new holder | The worker drops that client's first slot |
| Three pauses of the frontends in one lease | `service_full` in a half-empty group |
| One request 0.8 s late at a 3 s tick | Every later slot of that client is late |

Two more of the kind were found by reading. 1,000 sessions that never move can fill eight consecutive batches. And since the lowest free lease
was offered first, a client could collect tickets for those leases, and displace every newcomer before it had presented its own.

## Batches

| Option | Result |
|---|---|
| Limit each session's moves | Built, but it stops neither sessions that stay nor an address that opens new ones |
| No reservations: queue requests fairly by address | Not built. Many addresses could displace admitted clients, and nothing would bound the responses of one tick |
| A fixed share of each batch per address | Not built. It refuses a carrier NAT, a load balancer and every load test |
| The share that the address's leases would need at random phases, as a hard limit | Not built. After a restart the clients return in the order of their phases, while the address has few leases |
| That share as reservations; further sessions use spare room at the lowest priority | Built |

The first version preferred a later batch with room to a nearer one that unreserved sessions filled. A property test showed that those sessions then pushed
all others to the last batch within the deadline.

## The rate of a lease

A worker cannot tell when a lease has a new holder, and a new field in the address would have broken a rolling upgrade. So the frontends limit each session, and the worker
only refuses a second key for one slot. A client that sends different sequence numbers to the two members gets twice its rate. It could before, with two tickets.

## Priorities

Both operators must drop the same slots, and they share no secret. A limit on the mean of a client's priorities still serves a constant 128 in full at 1.5 times
the capacity. So the priority follows from the sequence number, which may advance no faster than the ticks. With half of the sessions claiming the highest
priority at that load, 32% of the others' slots were on time in the simulator; the test now requires 58%, of a fair 67%.

## Responses

One list held both a session's batch and its response time, so a move had to wait until it could not postpone a response too far. With a reply delay of over half the tick,
that time never came. Responses now have their own schedule, which also covers a client that replaces its session.

## Real processes

`.ci/checks/manual/misbehaving-clients`: a 30 s tick, 30,602 leases, 20,000 to 27,000 correct sessions, and 1,000 misbehaving ones from one address at all four frontends.
One machine of 32 vCPUs with a load average of about 100, and a list of 1,000 records. Every new session was admitted in all runs.

| Misbehaviour, for 60 s | On time, first run | With the fix below |
|---|---|---|
| A move in every batch | 100% | 100% |
| A slot in every batch | 100% | 100% |
| The highest priority | not run | 100% |
| All slots within one second | 100% | 100% |
| A new session for each slot, about 1,800 a second | **86.7%** | 100% |
| Old tickets | 99.7%, the end of the row above | 100% |
| Random requests | 100% | 100% |

The simulator had missed this, since its groups were nearly empty. Without a common ticket the two members filled their spare room with different slots, and a worker sends
every answer to both, in order. Such answers now go last, and an address that replaces its sessions this often gets a 32nd of each batch. Either change alone passes
the regression test, which loses 31 slots without both, so neither has a planted bug.

## CPU time per slot

100,000 sessions at the 30 s tick on the same busy machine. User and system time of both frontends of one operator over one tick, in three runs side by side.

| Build | µs per slot | The same, 30 minutes later | Bytes per session |
|---|---|---|---|
| The system's allocator | 45.7 to 50.0 | | 900 to 930 |
| mimalloc, and fewer wake-ups | 20.8 to 23.4 | 23.3 to 26.4 | 850 to 950 |
| Those, with reused buffers and two hash-table lookups fewer | 19.6 to 22.7 | | 810 to 950 |
| Those, with one request, slot and lane range stored inline | | 18.7 to 22.1 | 800 to 950 |

Reuse alone gains only 5% once the allocator is fast, because the six pointers from an answer to its slot were each a cache miss. Inline storage brings the gain to 19%.
Its first runs took 37 to 42 µs: the stream listener's wrapper hid the frontend's coalescing interval, so that it woke eight times as often.
The final code has the system's allocator again. In three more runs beside the first row's build it took 21.9 to 23.6 µs against 49.7 to 54.4, and 830 to 890 bytes against 910 to 950.
