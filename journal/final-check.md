# Independent check on separate machines

The question was whether the finished system keeps each promise while whole machines fail under load, with and without the
prefilter. The check was written from the promises and the docs, separately from the code. [docs/testing.md](../docs/testing.md) has
the method and the figures, for commit `5734fad`. Two fixes to a store's disk handling (`bc101e4`, `cbe9d2e`) came after it.

## Verdicts

| Promise | Evidence | Verdict |
|---|---|---|
| P1 privacy | Every client's volume was the same idle, loaded, overloaded and in all faults | Kept for volumes. Captures cannot show the rest |
| P2 exact answers; a client never goes back | 17,357,020 answers in three histories, each compared with its named version | Kept |
| P3 durability; every version stays exportable | 96 versions from each of six stores, after a power loss of all six, a replaced store and a wiped publisher | Kept |
| P4 freshness; a cut-off frontend refuses in time | With a 20 s bound, the clients of a cut-off group stopped at 13.2 s of staleness | Kept |
| P5 constant traffic | 99 captures, 68.9 million ticks | **Broken in one case**, and fixed afterwards: finding 1 |
| P6 overload and shard loss only delay or refuse | 2.2 times overload, and 4 of 16 workers lost: one result per check, a reason for each refusal | Kept |
| Tolerated faults cause no refusal | 21 faults, 10 of them with 1% loss | Kept |
| An empty worker serves in 2 minutes, an empty store in 15 | 15 to 19 s, and 12 s, at 1M records | Kept |
| Clock steps change neither answers nor rates | Steps of 1 h both ways; capture timestamps corrected by exactly that step | Kept |

## Findings

1. **A frontend sends extra datagrams to a client that reconnects.** `Listener::send_handshake_replies` answers a hello whether or
   not a session at the same address is still being served. In a 5 s one-way partition, all 6 client links of that frontend
   had 350 bytes more in most ticks for 4 s (888 bursts). A pause gave 21 such bursts and a two-way partition 53. It leaks no lookup,
   but P5 says "whatever any other process does". The audit in CI has no one-way partition. Options: carry the response as a
   trailer of the open session's tick, or state it as an exception. The audit's rule was left as it is.
   Commit `eea6007` chose the trailer. In profile `small` on one machine, with two frontends paused for 3.5 and 4 s and one partitioned, two captures
   had 6 violations each before it and 0 after it. The one-way partition was not repeated on real processes.
2. **A worker reports "not ready" during every update.** `is_caught_up` requires the newest version, although the worker still serves the
   previous one. One 0.5 s poll found 35 of 64 workers in that state. No lookup is affected.
3. **Frontends are occasionally "not ready" for one poll** outside faults of their own: 4 times in 640 s, and 6 of 16 in one poll just
   after the run. None of these came with a refusal. The 75 ms silence timeout for workers is the likely cause; that is not established.
4. **A backlog drains slowly at 98% utilisation.** Refusals ended 0.8 s after the loss of 4 workers did, but waits stayed high for 80 s. After
   the overload, p99 fell from 1.66 s to 0.7 s in 40 s. "Recovery within seconds" holds for refusals, and for waits only with spare slots.
5. **A client's queue overflows once when freshness returns.** After the 35 s cut, 2,981 checks were refused with `queue_full` and 135
   with `timeout`, all of which had started in the last 4 s of the cut or within 0.4 s after it.

Weak points of the check: the full disk kept 76 KB free, so only one of its two stores saw `ENOSPC`. The first fault, a wiped publisher, was a
`SIGKILL` and not a power loss, because its machine also recorded a history. A capture loses its last second in a power loss, and those of the
three replaced machines were lost up to the replacement.

## Choices

| Option | Result |
|---|---|
| `load`, as in the earlier run | Infers the contents of versions and does not check freshness |
| `replay` on each machine, then `verify-history` with the publisher's `saved` events | Chosen: 0 unattributed answers |
| Comparing the six stores' exports with each other | Passes if all are wrong alike, so each was compared with a list derived from the workload |
| 1% loss throughout | Mixes the cost of loss with that of each fault, so it covers the second half only |

## An earlier run

An earlier build ran with `load`, without a prefilter, for 620 s at 20,000 lookups/s, with 24 faults and 1% loss throughout. Of 12,400,000
lookups none was wrong, and 31 of 31 versions were identical on all six stores. A 5 s cut of 4 of 16 workers per partition caused 73,911
refusals. All other faults together caused 25, each while one frontend of a group was away: 1% loss then costs more slots than the 2.3% that
are spare. The final run does not show that this is fixed. Its frontends were away for only 5 s under loss, and the earlier run's for up to 55 s.

## Check of a changed audit rule

Commit `8c687c1` lets a link prove that its sender ran only for gaps of over three ticks of both links. **The change is correct.** A
stall shorter than the slower link's tick leaves no gap in it, so the old rule had false positives. Links with the same tick keep the old
threshold, and each worker or frontend socket has several such links, so silence towards one peer is caught as before. The new test has a case
that must still be a violation. The cost: silence on *all* 25 ms links of a socket for 75 to 300 ms now counts as missing ticks, which `--strict` still rejects.

The runs above were audited with the old, stricter rule and had no such violation. The 7 captures of the plot give the same report under both.
