# When a node is safe to stop

## Problem

The documented loop restarted every host of a `fleet` operator in 16 s, and no frontend had a client for 45 s. `status` compared lease
counts at 99%, and the loop ignored its exit code. With two frontends per client the rule decides whether a restart costs anything:
a restarted member regains its clients only after they have timed out, probed and reconnected, which takes about 3.6 ticks.

## Options for frontends

| Rule | Verdict |
|---|---|
| 99% of the partner's `lease_count` | Counts offered leases, whose clients send no slot yet, and permits ten times the loss that the target allows |
| Equal digests of the lease sets | Exact, but two reports are never simultaneous, so churn would block for ever |
| Wait one lease timeout | Proves nothing if the restarted member is unreachable |
| A flag in the client's request | A format change, and one client could block every restart |
| **Equal counts of leases that send slots under their ticket; 99.9% once the partner has run for a lease timeout** | Chosen. The count comes from the existing sweep of sessions. By the lease timeout, the leases of clients that left have expired at the old member too |

## Wrong guesses

- **"The partner must serve every version that the member serves."** Restarted stores vouch for no superseded version, so a frontend that
  starts after them never lists one that its partner still holds a lease for. The restart stalled until the next version. A frontend now
  reports the oldest version that a client uses, and only those are required.
- **"A restarted worker is noticed by its silence."** It was back within 50 ms, and the keys that it had held were never repeated. A test with 60
  clients passed by luck, and a run with 3,000 showed it. Comparing the link's incarnation would work, but is redundant since a worker that has not
  heard a frontend reports speed 0. A key is repeated only once, so a pool's next worker also waits one deadline.
- **Taking whichever host is safe first** would need one wait instead of one for each pair of hosts. It would also put a release that cannot
  admit clients on half of the hosts before anything stopped it.

## Measurements

Loopback, on a machine with heavy other load. Four hosts per operator from `plan`, each with a worker, a frontend and (three of them) a store;
600 slots/s, with updates. No answer was wrong.

| Procedure | Clients, tick | Hosts, duration | Slots missed |
|---|---|---|---|
| Wait only until each host is ready | 3,000, 5 s | 8, 6 s | 10,356 of 77,996 |
| `rolling-restart`, with restarted workers unnoticed | 3,000, 5 s | 8, 91 s | 325 of 78,000 |
| `rolling-restart`, three runs | 3,000, 5 s | 8, 78 to 90 s | 0 of 69,000 each |
| `rolling-restart` | 18,000, 30 s | 4, 181 s | 268 of 197,874, none at a restart: all in two stalls of the load generator of 335 and 411 ms |
| The same again | 18,000, 30 s | 4, 181 s | 175 of 174,057, all in flight when the first host stopped. The load generator had just stalled for 119 ms; the cause is not established |

Both runs at the 30 s tick are just below 99.9%, and should be repeated on separate machines.
