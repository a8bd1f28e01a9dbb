# Bug 603: Exemptions in the simulator's checkers and in `audit`

**Found by.** An independent reader of the checkers. A reader who wrote none of the exemptions tried or read each.

| Exemption | Verdict |
|---|---|
| Only ten idle clients' queues were checked | **Removed** |
| Busy and idle runs were compared only until the earlier end | **Removed.** The shorter run continues to the end of the longer |
| A copy that a fault destroyed counts as durable | Kept, although 600 seeds pass without it. A receipt in flight can complete a certificate after its signer's disk is lost, and the file must have been durable and intact before |
| The response checker skips misbehaving sessions | Kept. They keep no tick of their own, and the comparison with idle clients covers every datagram to them |
| Up to 2% of the gaps are exempt, and 10% at long ticks | Kept. These are caps: each exempt gap needs a start, a pause or the end of a lease |
| Seeds 51349 and 50720 may no longer reach their bugs | Each fails with its original violation when its fix is undone |
| `audit` accepts a handshake in a gap of one tick (`1bc1d3b`) | Accepted by reading. It needs an unsealed datagram, which no tick of a session has |
| `audit` measures a silence in ticks of the slower link (`8c687c1`) | Accepted by reading. A shorter stall leaves no gap in that link, so the link cannot show that the sender ran. Links with equal ticks keep the earlier limit |
| `audit` separates a join from its link (`a69e9bb`) | Accepted by reading. A join is bounded in time and pace, and the volumes of short links were unchecked before |

**Still open.** `audit` does not test send times within a tick, takes skipped ticks for a pause, and reports an upgrade that changes a link's size, as the one from 0.2.0 does.
[Testing](../docs/testing.md#traffic-audit) states these limits.
