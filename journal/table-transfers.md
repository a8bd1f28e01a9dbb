# Table transfers that outlast the freshness bound

## The problem

One run with 16M records on separate machines, on dade355c, showed that a table takes 871 s through the planned lanes, against a freshness bound of 600 s. A resize stopped all publication for 997 s,
an empty worker was not ready after 31 minutes, and the kernel killed a store with 16 GB. Independent tests with the same ratio on a small list then refused every check for minutes, without any fault.

The core counted versions (three, eight, sixteen) while its promises are in seconds and bytes. The simulator could not show that: its tables were nearly empty, each new layout widened its lanes, and no publication ever queued.

## Rules

| Rule | Where | Bugs |
|---|---|---|
| A version takes an older one from the workers only after they can serve a newer one and clients have followed. Each tick decides anew. | `store/staging.rs` | [3300](bug-3300-resize-after-update.md), [3306](bug-3306-half-of-a-pool.md), [3307](bug-3307-early-retirement.md) |
| Nothing that lasts as long as a transfer happens inside the agreement. | `publisher/offer.rs` | [3301](bug-3301-limit-during-resize.md), [3302](bug-3302-restart-during-resize.md), [3310](bug-3310-rotation-during-resize.md) |
| A store keeps and announces what each worker needs, within a limit in bytes, and nothing else. | `replica/steps.rs`, `store/announcement.rs` | [3303](bug-3303-empty-worker-starves.md), [3304](bug-3304-staged-resize-evicts-table.md), [3305](bug-3305-unbounded-memory.md), [3308](bug-3308-restart-downloads-replaced-table.md) |
| Two lanes carry a table within the freshness bound less the follow time. | `profile.rs` | [3309](bug-3309-narrow-lanes.md) |

## Options for the wait

| Option | Result |
|---|---|
| Only widen the lanes | Ends the outages of new deployments. Existing ones keep their lanes, and a lowered limit still stops publication for ever. |
| Withdraw a proposal that shows no votes | Unsafe. A later epoch clears `is_vote`, and one operator's instance may have chosen the version while the other refuses. |
| Refuse a reload that lowers the limit | A restart with the lower limit hangs just the same, and the operator loses its only means to stop a table that does not fit. |
| Let a restarted store vouch while the proposal has no visible receipt | Unsafe. Its earlier process and the dead store may have signed receipts that only a malicious operator has seen. The reports are equal in both cases. |
| Vote at once when a quorum stops vouching | The parent's leases then end 600 s after the restart, before an 871 s transfer. |
| Stage under the seed epoch, which gets no votes | No new frame, but two such ballots for one number tie, and a store keeps its own. |
| **Offer the version before proposing it** | Two small frames. The agreement's state and rules are unchanged. |
| Send a map of cells instead of the table | Not built. It would shorten a resize to seconds, but helps no empty worker, coded cell or change of stripes. |

An offer is no ballot, so a leader with an offer has proposed nothing. That gives both missing abilities: it may withdraw the version, and a confirmed leader's word that the saved version has no successor is as good as the renewal that it cannot issue meanwhile.
Stores still apply the same predicate when they vote, so a publisher of 0.3.0, which proposes at once, is gated as well. A store of 0.3.0 never answers an offer and counts as ready.

## Wrong guesses

- "Without any holder, assume that the workers have the parent" stalled every large update of an operator that runs no worker at all. A store that has heard no worker since its start now waits for none.
- A timeout that grows with the backlog made each small version wait a little longer for stuck workers. A timeout now lasts until they progress.
- Announcing the old table's versions as patch bases would make a worker of 0.3.0 request a patch across two tables for ever. They have a frame of their own, which it ignores.
- A download that one store could still continue was kept, and took three times as long as a new one (seed 1000000175). A worker now compares the two.
- Waiting by the backlog also held back the renewal that restarted stores needed, until the leases ended (seed 1000000350). A store that does not vouch for the parent has nothing to protect.
- Counting all but the spare workers for every version, and making small versions wait by the workers' whole backlog, caused two outages ([bug 3311](bug-3311-waits-for-a-lagging-minority.md)). The limit of three versions already bounds a backlog of short transfers.
- Counting a renewal from its parent's creation made it due before any command, if `publish_interval_ms` equalled `min_version_interval_ms`. The scenario `bit_flip_loses_confirmed_removal` showed that.
- The first full-table seeds had half-empty tables, because 4,000 records get the rows of 7,815. Their refills took 41 s instead of 90 s.

## Costs

- A pool's lanes at 16M records grow from 2.1 to 6.2 MB/s each. In the plan for 40M browsers a store sends 241 instead of 99 MB/s, and its sending thread needs 48% of a CPU instead of 20%, by `plan`'s model. The machines stay 29.
- Each replication link has 13 or 46 more bytes in a tick, and each link to a worker 306.
- A new table takes about two replication ticks longer. Its transfer starts again if the leader changes, or if all stores of an operator restart.
- A large pool lists a version only once all but its spare workers hold it. Three stuck workers of 29 therefore delay up to two versions.

## Measurements

All are from one shared Zen 5 machine under other load, one run each.

**Scripts.** Those of serving 1 to 5 and stores 4, with their variants, broke on dade355c and now hold. They keep the narrow lanes. The empty worker was ready after 86 s, of the 87 s that its lanes need.

**Seeds.** Of the first 40 transfer seeds, 17 fail on dade355c, most by the refill's time. Each directed test in `transfers.rs` fails there too. Of 300 further seeds, two failed on the first version of this change, as described above.

**Memory** in MB, at 1M records in four stripes (`experiments/role_memory.py`), with `plan`'s bound in brackets:

| | Worker | Store | Publisher |
|---|---|---|---|
| Idle | 671 | 392 | 393 |
| Seven updates of 1.9% | 1,239 (1,542) | 739 (1,313) | 729 (1,313) |
| 40 ticks later | 1,220 | 408 | 440 |
| The same with glibc's default threshold | 985, from 529 | 723 | 601 |
| Refill of another store | | 641 (1,313) | 885 (1,313) |
| Resize to 1.25M | 1,659 (1,878) | 923 (2,061) | 1,110 (2,061) |

A store had freed all its diffs and still kept their memory, because glibc raises its threshold for `mmap` after the first large buffer. Stores and publishers now fix that threshold.
With a threshold of 1 MB a worker went from 393 to 936 and back to 651 MB. Workers keep the default, since the effect on the scan is not measured.

**Lanes.** At an MTU of 1,500 on loopback, an empty worker of 600,000 records was ready after 31.6 s with the old lanes of the 40M plan, and after 13.4 s with the new ones, without a dropped datagram.
An idle worker's CPU time rose from 1.6% to 2.9% of a CPU, and that of a store with one worker from 3.2% to 4.2%.

## What remains

- [The runs at 16M records](full-size-runs.md) meet the required times, but not the aims.
- Only new tables are offered. A patch that takes a lane over 300 s, which needs about a million changes with the planned lanes, still waits as a proposal.
- A small publication still waits behind a new table, for about 300 s with the planned lanes.
- A worker's memory through large updates was not bounded, and did not fall afterwards. [That is fixed since](worker-versions.md).
- A worker's warning about its speed assumes the first `max_records`, since it runs before the table is loaded.
