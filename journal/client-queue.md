# Keeping demand away from the sending thread

## Problem

The thread that sends must not be delayed by the user's checks, and an unlisted link must be answered by the prefilter in
microseconds, without waiting for a tick.

## Options

1. **One thread does everything.** Canonicalising and hashing a burst of URLs would delay sends: a timing leak.
2. **Channels only; the link thread owns the queue.** The prefilter's answer would need that thread, with the same leak.
3. **Callers work on a shared queue under a lock that the link thread only tries.** Built. If the lock stays busy for
   half the lead time, the request is all dummies, which nobody can see.

A first sketch applied a prefilter delta under that lock and then switched version. The switch would then have depended
on whether a caller held the lock, and the version number is visible to the operators. The link thread now switches as
soon as the delta's digest matches the manifest, and the queue catches up at the next exchange.

## Restarts at a version switch

The starting design restarts every unfinished check. At 20,000 of 20,480 slots/s that repeats about 200 ms of slots,
and the spare 2.3% needs 9 s to work that off. Only checks with *unsent* lookups would mark a slot by its version, so
checks that are wholly in flight finish on the old version.

## Overload

A queue that accepts everything and expires its oldest entries serves checks just as they time out. This queue refuses
on arrival what it cannot send in half the timeout, which leaves the other half for the response and for retries.

## Timeouts after new versions (bug 843)

An answer comes from one version, the version that slots name must not depend on the queue, and neither may the number of slots. So a new version repeats lookups, and no admission can foresee how many versions follow.
This was first declared a limit. Then seed 40400341 timed out a check with no failed slot and only tolerated faults: six versions were saved in 40 s at a tick of 3 s, and its last slot left half a second too late.

| Option | Result |
|---|---|
| Finish a check on its first version | A slot that names an older version than the dummies is known to be real |
| Keep answers across versions | The prefilter's delta does not say whose detail has changed, so it would mix versions |
| Reserve the repeated slots at admission | [Tried](bug-843-new-version-times-out-accepted-check.md): one page could make every other caller's lookup `queue_full` |
| Hold each version for a whole timeout | Doubles the time until an `allow` takes effect, and one version still overflows two full shares: 7 lookups and 3 repeated ones in 9 slots |
| Start the timeout again at each restart | The new spare slots go to other callers, so the last timeout is no better than the first. It also delays the refusals of an outage |
| **Extend a check once, when it would time out** | Built |

A check that reaches its deadline gets its timeout once more, if the links have changed their version since its admission and none of its slots has failed. Admission and turns still use the first deadline, so nothing changes
before it, and afterwards no lookup overtakes the check. Served in order, the oldest check of up to four lookups finishes in each run of four slots. The unit tests enumerate up to four checks of two callers, with a version every
four to six slots at every offset, and all accepted ones are answered. So are two overlapping long details.

**What remains by nature.** Absence needs all of a check's lookups in one version. If versions leave fewer slots than that, no schedule answers it: five lookups without a current prefilter, at one slot per tick and a version
every four. Each restart therefore counts the slots until the extended deadline, and refuses the check with `queue_full` as soon as they cannot suffice. So without a failed slot, an accepted check never times out before its decision.
A detail has no reserved slots, and can still time out after the decision.

**Cost.** A result can take twice the default `check_timeout`. A program that sets the timeout may rely on it, so its checks get no extension, and only the early `queue_full`.

| Test | Change |
|---|---|
| The two `known_issue_843_*` | Regular tests in `queue/tests/new_versions.rs`, over 20 slots. The second expected an answer for five lookups in runs of four, and now expects the refusal at its exact slot |
| `random_operations_give_each_check_one_result_...` | Expires the last checks after two timeouts |
| The simulator's queue checker, and `AVA1 B5` of the recorded histories | Allow two timeouts for a check that has met a new version, and one otherwise. Their final waits are longer. The simulator's liveness checker is unchanged |
| The simulator's answer checker | An outage expires every check, so it may then end with its most specific records too. Seed 60001064 showed that the checker lacked this case |
| `AVA7` of the recorded histories | Stricter: a timeout under overload across a new version is no longer exempt |

Without the extension, seven of the new unit tests and the seed fail. The one run of `detail_timeouts.py` was starved of CPU time, with the generator up to 49 s late. It had no wrong answer, and says nothing about timeouts,
so the gain for overlapping details is shown only by the unit test.

## Decisions keep the order of answers

A slot in flight could report a verified decision from a version older than an earlier answer, and the extension takes a decision as final. A decision now passes `AnsweredVersion` like an answer.
A check whose decision is held back restarts on the newer version.
