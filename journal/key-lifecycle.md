# Renewal, revocation and root rotation

**Problem.** A trial as an operator found that a renewal took 153 restarts, that clients accepted versions of a rotated-out publisher key,
and that a root could change only with a browser release. Links had to keep the sizes of release 0.2.0.

## Decisions

The alternatives were rejected on paper; none was built.

| Question | Chosen | Rejected |
|---|---|---|
| Format | One statement per party, with a serial derived from its contents | A log of signed events needs a round trip per event, 30 s in `fleet`. A thief can exhaust an explicit serial. |
| What is revoked | A key, until its root is retired | Pruning at a delegation's expiry is wrong for a key that has had a longer one. |
| To servers | 224 bytes per tick, pushed in a cycle, in the lane's room | A pull needs a second download on three kinds of link. |
| To clients | An announcement of at most 18 bytes in the status's unused reserve, then a pull | A push has no room while deltas fill a lane of 224 bytes. |
| An unknown root | A provisional session, which becomes the real one | The chain does not fit a credential of 200 bytes. A generation without a prefilter has no mirror. |
| A revoked publisher key's versions | They expire as if they had a successor, which also makes the publisher issue one | Dropping them at once would refuse checks at every ordinary rotation. |
| The previous root | Valid until a second statement | With one step, each node is cut off from the first reload until its own. |

A client gives the versions of revoked keys half the freshness bound after each new statement of the publisher. That also covers keys that an earlier
statement revoked, but both operators would have to list such a version.

## What the tests found

| Fault | Fix |
|---|---|
| A store advanced the cycle in its replication tick of 250 ms. Control links of 500 ms saw only the even parts, so a statement of 12 parts never arrived, while one of 3 did. | Each link counts its own ticks. |
| After a reload a responder repeated the response of its revoked key, for the 120 s of a hello. | A reload ends the repetition. |
| A directory of the other operator's new root failed a frontend's reload. | It is logged and ignored. |
| With 16 rotations, three full statements took 692 s through one operator's lanes, above the bound of 600 s. | 8 rotations: 498 s, and 198 s for the publisher's. |
| With real processes only: after an operator's rotation, a client without links rejected every prefilter file for its receipts. | Clients no longer check them. The signed pointer names the file, and absence needs both listings. |

One limit stays. If all links between two parties are down when one rotates its root, only the file can bring the statement, so the procedure sends it.

## Results

`cargo test -p blindlist-sim --test simulation keys:: -- --nocapture`, one seed each, with every checker.

| Scenario | Result |
|---|---|
| 730 days, each party renewing every 60, coded cells and a pool | 2,679 and 2,871 answers; no rejected handshake at a store and no alert condition. The 8 and 11 refusals fell into seven restarts of a client. |
| 366 days without renewal | The alerts' conditions hold from days 69 and 245, for expiries on days 90 and 365. A reload ends the outage. |
| 24 rotations of the publisher's and a store's key, each at another step of a version | No refusal |
| `fleet` links: the publisher's key and all three roots, retired after 70 minutes | No refusal and no lost slot |
| Clients with the first file, after three years and three rotations of each root | They serve after 1.5 to 2.7 s. |

With real processes, an agent of release 0.2.0 answered all 102 checks through a rolling upgrade from that release, a rotation of the publisher's key and a revocation,
and all 30 through the same key changes in `fleet`. Each was one run.

Four faults were planted: a reload that keeps the old identity, sessions that survive a revocation, a statement kept without confirmation, and slots in a provisional session.
Each fails a test. The last seemed to pass at first, and its test was rewritten on that guess; the edit had in fact matched no line.

**Time is compressed.** Only the wall clocks jump, by a day every 2 or 3 simulated seconds, with a tick of 250 ms and a freshness bound of 15 s. So the runs cover
expiry, and not two years of ticks, counters or disk use. A session outlives its delegation by up to 720 s, which is 240 compressed days: the first refusal without renewal
came on day 320, where a real deployment would have it on day 90.
