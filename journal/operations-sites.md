# One site directory per party, and a manual that is its own test

## Problem

`cluster generate` puts all three root keys into one directory, so its holder can read every lookup. A real deployment
needs each party to create its own keys, with the root key offline, and a runbook that stays true as the code changes.

## Options

| Question | Options | Choice |
|---|---|---|
| Where node keys are made | On the offline machine, with their delegation: one step, but every secret travels. On the host, with a request and a delegation file: three steps. | On the host. Only the ticket key, which the frontends share, travels. |
| Ports | Consecutive, as in `cluster generate`: removing a cell renumbers the later nodes. A function of the node's name. | The function, so one node's change touches no other node's address. |
| A peer's new address | Restart its peers one by one. Follow the source of an authenticated datagram. Reload on `SIGHUP`. | Reload. Following the source would let a received datagram redirect a constant stream. |
| Restart verdict | The frontend's `spare_shard_count`: it covers only the weakest partition, and counts a worker with a stale slice. The reports of the nodes that would remain. | The second. It also answers for a set, such as a host. |
| Testing the runbook | The same steps written again in Rust. Running the manual's `sh` blocks. | The blocks, with shell functions in place of systemd. |

These were compared by reasoning; only the chosen ones were built.

## What the runbook found

- **An added cell did not reach refused clients.** A client that was told "full" left the group in its next tick, before
  the lane had delivered the directory that lists the new cell. With real processes it was still refused after 120 s. It
  now stays up to 5 s when a newer directory is offered. A simulator test fails without that and passes for 200 ms and 30 s ticks.
- **A frontend's new address made clients leave their whole group**, although its partner was healthy (found by reading).
  A client now replaces only that member's session.
- Workers, frontends and the publisher could not change a peer's address at all.

One run on two shared cores, 5,000 records, 80 checks/s offered:

| Step | Checks | Updates | Wrong | Refused |
|---|---|---|---|---|
| Renewal and rolling restart of 23 nodes | 1,130 | 11 | 0 | 0 |
| Replace a host, then stop a second one | 724 | 8 | 0 | 0 |
| Rotate keys, let one expire, wipe a store | 2,044 | 19 | 0 | 0 |
| Add a cell | 924 | 9 | 0 | 0 |
| Drain a cell | 321 | 0 | 0 | 0 |
| Move to a second generation | 2,471 | 0 | 0 | 0 |

## Wrong guesses

- The first load generator read its URLs through a channel of one element, which made it a closed loop of about 10 checks/s.
- The first comparison of idle and busy metrics had one phase of each. It failed on an overloaded machine, with 15
  expired keys/s in the idle phase. It now alternates three times and reports a series that differs in every round.
  The margin's buckets then differed once (0 against 16 to 145 slots/s at `le="0.8"`), on two cores that the client
  shared with the servers. They are left to the simulator, in which the reports of frontends and workers are identical
  for an idle and an overloaded client.
- `cargo install --git` with the checkout's target directory compiled nothing: Cargo does not compare the times of files
  under its own home directory. That is sound only on a clean clone, so the check has `FULL_BUILD=1`.
- The units' system call filter was compared with `strace` of all five roles through a start, an update and a reload.
  No call was outside it. They have not run under a live systemd.
