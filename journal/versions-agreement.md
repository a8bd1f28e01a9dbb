# Agreement between two operators

## Problem

A receipt is a signature that anyone can keep and combine later, and it carries no ballot number. Two saved versions must
never share a number while publishers crash or overlap, one operator lies, and a disk is lost. A version that some stores
have signed must also get finished, because their receipts have started the expiry of its parent.

## Options

1. **Receipts as the votes, one per store and number.** Safe by quorum intersection. On paper it deadlocks: two stores sign
   rivals and the third is dead.
2. **Receipts as votes with epochs.** Clients would have to compare epochs, and a certificate from a superseded epoch would
   still verify.
3. **A new version on top of the unfinished one, as in Raft.** The parent of a saved version would not have a certificate
   of its own, and clients walk the prefilter deltas through every parent.
4. **Paxos on staging, receipts as the commit.** A receipt exists only for a chosen version, so receipts never conflict.
   It costs one more synced write and one more tick. Built: 300 changes take 0.37 to 0.46 s from `publish` to saved.

Requests and replies were replaced by the whole state in every tick. The links pad to a fixed size anyway, so the 940 bytes
are free, and there is no retransmission, no reply matching and no separate recovery query.

## Mistakes on paper

- A recovering store that adopts a peer's proposal must not count as a vote for it: it may have promised a higher epoch
  before the loss. "Count it only if its epoch equals the promise" is safe but strands a version when a fence arrives
  between the votes and the receipts. Hence the `is_vote` flag.
- Incarnation numbers that each receiver checks are not enough, because a third party may never hear the new process. The
  two members of a quorum must name each other's process. The model needs 17 steps to break agreement without that.
- Recovering stores must answer, or a restart of all deadlocks. But an empty store at each operator then vouches for the
  other. A durable `is_complete` flag separates "empty" from "possibly old"; the first start needs all six stores as a result.
- A restarted store that vouches only for the newest version would drop the older live ones in a rolling restart. It
  inherits the witnesses' validities instead. Counting them from an echoed timestamp would be tighter than from the process
  start, but needs a per-link field; the loss is the load time, 10 s of 600 at 16M records.

## Found by tests

- The full simulator: a publisher with one corrupt old delta advertised no history, so nobody asked it for its staged delta,
  and no version was ever saved again. A corrupt staged file had the same effect. It is now rewritten from memory.
- Following that up: a leader waited for any proposal that a store reported, though that store might never supply it.
- A test expected that a store with an expired publisher key could not fence its own operator. It can, since a store must
  accept expired ballots from its own peers to recover after a key rotation. The test now checks the other operator and the
  publisher, and the manual lists the limit. This replacement has had no second review.
- The first random-fault schedule confirmed 8 publications in 16 seeds, too few to check anything. With calm periods and
  continuous submission, seeds 8 to 607 confirmed 4,235, all present afterwards.

## The model

| Configuration | First model | Committed |
|---|---|---|
| Lying operator, 2 publishers, 1 disk loss | 235,968 states | 88,238 |
| Lying operator, 3 publishers | 83,777 | 49,169 |
| Correct operator, 2 publishers, 1 disk loss | stopped after 40 s | 613,153 |

Recording only whether a recovering store covers an answer gave 152,070 and 1,419,266 states for the first and last row.
Letting only one store remember its receipt gave the rest. All of it takes 20 s of CPU. Six real stores were not tried.

Six rules were also removed from the production code (incarnation pairs, the incomplete flag, the second peer, the answer
beside the other operator's, expiry from the receipt, staging on workers). Each one's simulated test failed.
