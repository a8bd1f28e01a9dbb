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

## What it costs

A client with a response in every batch (`reference`) uses its link at 100%, so a late request delays all later
responses by one batch and the delay never shrinks by itself. It grows to the largest jitter seen, and by one batch for
each tick that the frontend skips. It is bounded by `reply_timeout_ms`; beyond that the oldest request is dropped and
the other member covers it. Dropping at once on every skipped tick was considered and rejected: when a whole machine
stalls, the client skips the same ticks and nothing needs to be dropped.

## Padding is not evaluated

The starting design has workers evaluate a full batch every time. Dummies come from the clients, so the number of keys
already depends on online clients only, which the operator knows. Scanning padding would hide nothing and would make an
almost empty cluster as expensive as a full one. The loss is that a configuration that is too slow no longer shows
at once, so workers measure their scan at start and report a shortfall.
