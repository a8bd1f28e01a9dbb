# Bug 410: the manual lists exceptions to constant traffic

**Found by.** A comparison of the manual with the requirements.

**How it showed.** Joins, backoff, changes of address, clock drift and stalled streams change a link's count.

**Cause.** Each has its own. The modules that decide them cannot read the queue of checks, so none depends on a lookup.
One simulator seed in eight repeats its faults with idle clients, and requires the same datagrams at the same times (`compare_with_idle_run`).

| Exception | Why it stays |
|---|---|
| A link starts at admission and ends with its lease | A frontend cannot send to a device that it does not know, or for ever to one that has left. |
| The join's pace and its backoff | Removable, but the handshake, the lease and the manifest each take a round trip. At a tick of 30 s every start and wake would refuse lookups for minutes. |
| Backoff from a full service | A refused client has no link. |
| Responses stop after a change of address | They would go to an address that no handshake has proved. |
| Clock drift | Two clocks cannot share a tick exactly. It now moves responses only if the tick exceeds the deadline (bug 409). |
| A paused process | It can send nothing. |
| A stalled stream outside Linux and Android | It needs a socket option for each platform, none of which the tests can run. |

**Fix.** None: the bug is open.

**Test.** `known_issue_410_join_has_the_pace_of_later_ticks`.

**Cost.** None.
