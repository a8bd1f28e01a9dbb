# Bug 410: the manual lists exceptions to constant traffic

**Found by.** A comparison of the manual with the requirements.

**How it showed.** Joins, backoff, changes of address, clock drift and stalled streams change a link's count.

**Cause.** Each has its own. The modules that decide them cannot read the queue of checks, so none depends on a lookup.
One simulator seed in eight repeats its faults with idle clients, and requires the same datagrams at the same times (`compare_with_idle_run`).

| Exception | Why it stays |
|---|---|
| A link starts at admission and ends with its lease | A frontend cannot send to a device that it does not know, or for ever to one that has left. |
| The join's pace and its backoff | See the failed attempt. |
| Backoff from a full service | A refused client has no link. |
| Responses stop after a change of address | They would go to an address that no handshake has proved. |
| A frontend's restart | Removed for a tick above the deadline. [Bug 409](bug-409-traffic-under-faults.md) has the rest. |
| Clock drift | Two clocks cannot share a tick exactly. It now moves responses only if the tick exceeds the deadline (bug 409). |
| A paused process | It can send nothing. |
| A stalled stream outside Linux and Android | It needs a socket option for each platform, none of which the tests can run. |

**Fix.** Only that of bug 409: the bug is open.

**Failed attempt.** A client without the join passed the test below. But the handshake, the status and the manifest each take a round trip, and so a tick. In a simulated `fleet`,
a client with a stored prefilter had its first fresh version after 45 s instead of 0.5 s. Every check in that time is refused, after each start, wake and change of network.
No pace of 30 s can do better than one tick, since a handshake carries no status. The join's pace in every tick would multiply a client's requests by 120.
The join follows only a start, a wake or a change of network, which the new link shows anyway.

**Test.** `known_issue_410_join_has_the_pace_of_later_ticks`.

**Cost.** None.

**Closed.** [The design's entry](schedules.md#joins-and-restarts-are-limits-of-constant-traffic-bugs-409-and-410) has what became of the open part, and its present tests.
