# When a replica is current, and who may depose a leader

## Problem

Seven finds had one cause: `is_leader`, `is_ready` or a report of up to a second ago stood in for "this node has the newest version, and the others can reach it".
They are the bugs 3151 to 3155, and the export during a conflict.

## The predicate

`Replica::find_staleness` returns a conflict, a missing quorum, a lag, or nothing.

| Question | Choice and reason |
|---|---|
| Must a store hear the other operator? | No, a publisher replaces it. Versions continue through the relay, and one operator's outage must not block the other's restarts |
| When does a node hold the newest version? | If one operator has a quorum that is not ahead. Every quorum has a store with each confirmed version. "No quorums are ahead", the earlier test, missed a version if only one of its holders was heard |
| Why one operator, and not both? | The other could then block every query by claiming a high number |
| How old may the reports be? | 20 ticks for readiness. Five for a publication and for the check of the prefilter directory, since a successor needs more to save a version. A query waits for reports that follow it |
| Does a short lag show? | Only after 30 s, because each version reaches one store and the standbys late |
| Does vouching need it? | No. An isolated store's grants expire by their own rule, and lookups continue meanwhile |

**Wrong guess.** I first required both operators for a leader's queries and publications. Three tests showed that a leader stages versions while an operator is down, and that `publish` starts with a query.
A successor needs a quorum of each operator, so one quorum proves as much as two. The leader now needs `holds_newest_version` and no conflict, and only its readiness needs both operators.

## Pauses

A resumed process first reads the oldest datagrams, because a full socket drops the later ones. Their arrival time proves nothing.

| Option | Result |
|---|---|
| Reports echo the receiver's sequence number | Exact, but a new field, and the decoder of the last release refuses longer reports |
| Distrust after any skipped tick | An overloaded host would never be current, and its leader would start no publication |
| **Distrust for two ticks after a pause of ten** | Built. A shorter pause leaves reports that are at most 0.5 s old |

## A takeover for a write

Between a fence and its election nobody leads, so a store that restarts then needs both of its peers. With one of them dead, that stops all lookups.

| Option | Result |
|---|---|
| Only fresh reports | Ends the window of 1 s, but not the stalled disk, whose store keeps reporting |
| A durable pre-vote | Needs two new frames, and a store can still die in the two ticks between its pre-vote and its promise |
| The resigned leader and the candidate together recover a store | Would keep takeovers beside a dead store. On paper it is unsafe: a publisher endorses every epoch below the one that it knows, so a third publisher can be elected between the two epochs without either's knowledge. Exact endorsements would change the agreement, and stores of the last release would break it |
| **Six voters, confirmed by later reports** | Built, without a change of the protocol |

The price is that writes need the leader while a store is down. What remains is that two stores of one operator stop within the two ticks of an election, and one never returns.
A leader that yields because its disk or feed directory has stalled is still replaced with four voters, as a dead one is.
