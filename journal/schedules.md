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
