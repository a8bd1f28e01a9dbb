# Bug 602: Checks that were loosened after a failure

**Found by.** An independent reader of the journal and the commits.

**How it showed.** Limits, schedules, attacks and checkers had been changed until a failing seed passed, and three changes had no second reading.

**Method.** A reader who wrote none of the changes ran each earlier form on the current code. Some had first failed in one of 10,000 or 100,000 seeds, so a pass
of several hundred says little about them. Those verdicts rest on whether the earlier form asserted something that any promise implies.

## Restored, or replaced by a stricter check

| Change | Earlier form | Now |
|---|---|---|
| The proxy delayed a session's first request instead of dropping it | It had found a real hang (bug 510). Seed 200618 passes with that fix | The proxy drops it again |
| Tolerated `fleet` seeds had a freshness bound of 20 ticks instead of 7 | Passes seed 1221, and fails 9004427 through a [fault of the client](bug-607-hold-ends-early.md) | All seeds have the short bound |
| Without a prefilter in the status, a match in any version excused `suspected`, and none was required | Fails 7 of 300 seeds: the client holds a prefilter that its status does not name | The checker asks which prefilter the client holds. It requires `suspected` for that one, and accepts it for no other |
| A pool's reply timeout rose from 4 to 10 batch ticks | Validation refuses 4. The least valid, 7, passes the pools of 750 seeds | A quarter of the pool seeds have the least valid timeout |
| The start of the backoff was unchecked | | The test of an unready network requires the join pace for 5 s, and a slower one after it |

## Kept, since the earlier form was wrong

| Change | Earlier form | Why it was wrong |
|---|---|---|
| Disks of the second operator are rolled back only after the first has its versions again | Passes 600 seeds | It could destroy every store's copy of a version |
| The stagger may vary by the send window | Fails 8 of 8 seeds | Each copy has its own random delay by design. The comparison with idle clients is still exact |
| The gap that ends the retries has the send window | Fails seed 3988 by 10 ms | Every request has that window |
| New links after expired sessions; one gap of a retry's length; two unanswered requests; copied tickets | Pass the small `fleet` seeds below 4,000, and the last two 600 further seeds | Each is specified behaviour that no lookup affects |
| A response may move within one deadline of its request | Fails 16 of those `fleet` seeds, with gaps of half a tick or more | Responses follow a delayed request to another batch, and back. The time depends on the network and on no lookup |
| The cache excuses `suspected` for each expression | Without any such excuse, 600 seeds pass | The cache holds expressions, and a verified absence rightly clears a match |
| The flood overwrites a truncated probe | Passes the seeds with an idle run among 1,000 | The comparison leaves out ciphertext, and this attack had it echoed as a header |
| Corrupt stores restart twice | Passes 300 seeds | A restart stands in for the daily scrub, and a store cannot check a file before it has the certificate |
| Refusals are allowed for one check timeout after an overload | Passes 600 seeds | The queue may still be full, and a refusal is then the promised result |
| `prefilter_answers_at_once…` waits 33 s instead of 31 | Passes, by the client's random phase | The promise is one tick and the deadline, which is 33 s |
| `client_follows_a_restored_history…` waits 5 s instead of 4 | Fails its seed 2 | Two slots take up to two ticks and the deadline, which is 5 s |
| `client_that_returns_from_a_full_group…` waits two timeouts | Fails its precondition | The client has not left after one. The assertion on traffic is unchanged |

## The three changes without a second reading

| Commit | Verdict |
|---|---|
| `8acd34a` | Accepted. With the guard removed from `send_request`, the test fails on its count of slots. The 10 s only bound the setup: the new fault needs two timeouts of 3 s, and 5 s fail there |
| `25440f9` | Stricter. Seed 6 remains, and three more run |
| `bc8a23c` | Accepted. `blindlist.h` obliges the program to finish every fetch, also after its client has stopped, so the leak was the test's. The leak check is unchanged |

## Not rerun

- The comparison of idle and busy metrics on real processes needs idle CPUs. The simulator compares the servers' reports exactly, but no test sees a scan time that depends on the keys.
- The limit of the pool's stall test is still fitted to a measurement.
- The embedding checks' 16 leases, the limit of 1.35 MB an hour, the default check timeout and two alert thresholds are unchanged.
