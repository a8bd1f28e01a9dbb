# Clients keep their own schedule, and frontends place them

## Problem

A client needs both operators' shares, and with two frontends per client it talks to four processes that have no common
clock. If its batches at A and B lie half a tick apart, it waits 15 s for the second share in profile `fleet`.

## Options

1. **The starting design.** The frontends of a group share one schedule; each response tells the client how to slew its
   phase for that operator; the client leases batches that lie close together and leases again as the operators drift.
   Not built. It needs a clock protocol between frontends, a lease negotiation that involves both operators, and a
   client whose send times are steered by servers. At a nearly full service the two operators may have no close pair of
   free batches at all.
2. **One FIFO at the frontend, no phases.** Simple, and with random client phases the queue is short. Rejected on paper:
   clients that agree on one instant delay everyone who arrives after them.
3. **The client picks one random phase and sends to all four frontends at once. Each frontend puts the session into the
   first batch with room.** Built. Misalignment cannot occur, earlier sessions keep their batch, and drift costs one
   response interval that is a batch longer or shorter.

Option 3 removes the shared schedule, so the two members of a group forward the same slot in different batches. The
worker therefore de-duplicates by tag and not by batch position. That opened a hole: a client could send different keys
to the two members and double the workers' load. A rate limit per lease in the worker closes it.

## The reply backlog

A client with a response in every batch (`reference`, `small`) first had responses of exactly one request. A late
request then delayed all later ones by a batch, and the delay never shrank: it grew to the largest delay seen, up to
`reply_timeout_ms`. That was known and thought harmless. It was not. A frontend also waited for two spare answers, so one
restart of one worker took the median wait in `small` from 230 to 760 ms for the rest of the run, and at that ceiling
any jitter dropped a whole request. On separate machines without any fault, the p99 wait of the 16 `reference` clients
ranged from 209 to 295 ms after 30 s, depending on the worst stall that each had seen.

Dropping a request on purpose would reset the delay at the price of lost slots. Instead, responses have room for an
eighth more slots (12% more bytes with a short tick, none in `fleet`), and a slot leaves as soon as it is due and has `k`
answers. With the backlog draining, `reply_delay_ms` in `reference` could fall from 150 to 100.

## Padding is not evaluated

The starting design has workers evaluate a full batch every time. Dummies come from the clients, so the number of keys
already depends on online clients only, which the operator knows. Scanning padding would hide nothing and would make an
almost empty cluster as expensive as a full one. The loss is that a configuration that is too slow no longer shows
at once, so workers measure their scan at start and report a shortfall.

## How many sessions a batch takes

A batch took its share of the leases plus an eighth, half of the link's spare room. On separate machines, failovers filled some
groups of 18 leases per batch completely, and 1% of all slots then stayed late. A session that waits two more batches is
partly late, and one that waits three always. The table has the share of sessions by extra batches, for uniformly random phases in a full group.

| Leases per batch | Capacity | 1 | 2 | 3 or more |
|---|---|---|---|---|
| 18 | 20 | 3.6% | 1.2% | 1.4% |
| 18 | 23, the whole link: chosen | 1.5% | 0.24% | 0.08% |
| 177 | 199 | 0.16% | 0.016% | 0 |
| 177 | 222, the whole link | 0.004% | 0 | 0 |

Reserving room in every batch was a wrong guess: a backlog drains through the average spare room, which is the same. Refusing a
client that would be late was not built. It would cost that client two ticks to save it 100 ms.

## A short suspend

A client that woke within its lease sent the missed request at once. The frontend moved its batch to that time, held the
response back to keep its rate, and the client took the frontend for dead. A tick that is over 250 ms late is now skipped.

A pause between key generation and the send gave two requests at the wake, and a pause of over a second counted as silence of
every frontend, so the client left a healthy group. The prepared request now stands in for the tick that is due, and a client
subtracts its own pause from the silence.

## Joins and restarts are limits of constant traffic (bugs 409 and 410)

Constant traffic exists to hide lookups and activity. [The exceptions](bug-410-exceptions-to-constant-traffic.md) follow a start, a wake, a change of address, a full service or a frontend's restart, each of which
the handshake shows anyway. The code that decides them cannot read the queue, and one simulator seed in eight repeats its faults with idle clients and demands the same datagrams at the same times.
Removing them was tried: without the join's pace the first version took 45 s in place of 0.5 s, and a [full reply after a restart](bug-409-traffic-under-faults.md) made the frontend an amplifier.

So they are no longer listed as bugs, and their tests assert the bounds. `known_issue_410_*` became `dead_frontend_of_the_clients_file_gets_a_join_and_then_one_request_in_every_tick`.
The scenario `response_size_after_restart` allows four short replies and no other size.
