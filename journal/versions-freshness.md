# Freshness without trusting a disk

## Problem

A restarted store vouched for what its disk held once enough peers had answered. With all stores restored from copies and no publisher, a superseded
version was answered without limit. With a lying operator, one old disk, one dead peer and one lagging peer sufficed; simulator seed 1083404 showed
15.03 s of a 15 s bound. Three rounds of [recovery rules](versions-recovery.md) had each closed one case and left the next.

## The vouching rule

| Option | Result |
|---|---|
| Inherit expiries from the peers that a store recovers from (before) | Any set of peers can have old disks too. It needed witnesses, presumed expiries and grants between stores |
| The publisher says that the version is its newest | A fenced leader says so truthfully. The model finds it in 6 steps |
| Issue time plus the bound | Lookups stop with the publisher, and safety depends on wall clocks |
| **A version younger than the process, or both own peers' word** | Built. 657,545 and 778,574 model states without a violation, and a counterexample for each of seven weaker rules |

The model showed that the second condition depends on the incarnation check of vote quorums: without it, a vote from before a restart completes a
quorum after its store has become a witness (10 steps). With two restarting stores, three versions and the publishers it did not finish in 100 s.

The cost is refusals where there were answers: stores that restart together need the publisher, and one dead store plus one restart needs a deployment without a standby.
Nine tests expected those answers. Each keeps its safety assertions, and now expects the refusal and then the recovery.

A seed's manifest has epoch 0, so it is never younger than a process, and a new deployment serves version 2. An exception for the first proposal of a seed
would be safe only under the assumption of P3, so there is none.

## Renewal

The first version renewed as soon as two reporting stores were not both current. That fired at ordinary starts, when the third store was one tick
late, so the condition must now last five ticks. Waiting for `min_version_interval_ms` would add up to two minutes to a restart of `fleet`, so renewals have their own
timer. They then restart that interval, with which an operator could starve real publications; a renewal therefore carries the waiting one.

## The age limit

Comparing the issue time with the store's wall clock was rejected on paper: the simulator's tolerated faults step any clock by three days, and a publisher's slow clock would stop
both operators. The age runs on the monotonic clock from when a store first holds the version, staged or saved, so holding back a certificate gains nothing.
Peers pass it on, or rolling restarts would reset it. A validity is cut at the limit, which ends `current` one bound earlier, so the same renewal keeps an idle service alive.

## Binding validities to digests

| In each listed version | Status bytes | Weakness |
|---|---|---|
| The whole digest | +96 | None |
| 8 bytes of it | +24 | Whoever signs both manifests finds a collision in 2^32 hashes |
| 16 bytes of it | +48 | 2^64 |
| **6 bytes, keyed by the ticket ID** | +18 | 2^-48 for each session, with no offline search |

A `fleet` client at 16 million records went from 1,242,000 to 1,245,840 bytes an hour. A refused client has no ticket but still uses its prefilter, so "full"
carries a random key in the ticket's room.

Binding alone turns a restore into refusals until the numbers catch up, with every node ready. Within one history a later epoch implies a higher number, so a
manifest with a later epoch and no higher number proves the loss, and frontends and clients switch at once. Workers patched any slice that had the base's number, which gave
`verification_failed` for good; the assignment now lists the digests that patches start from.

## Versions that a restarted worker lacked

An update that rebuilds the table has no diff, so stores could not supply its parent, which clients use until their prefilter follows. Delisting it would make
every check need a slot. Rebuilding it from disk takes about 10 s for each slice at 16 million records. The store keeps the replaced table while its version is live.

## What the models cover

The model of the agreement explores one version number with the production rules, up to three publishers, a disk loss and a malicious operator. Simultaneous
disk losses at both operators are covered by the simulated tests only. The model of vouching explores up to three restarts with any older disks, three versions and a fenced publisher.
Each of 17 weakened rules has a counterexample. The model also shows that no rule can end the wait for a dead store: the restarted store receives the same reports whether or not it has saved a newer version with that one.
