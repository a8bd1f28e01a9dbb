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

## Timeouts after new versions stay open (bug 843)

An answer comes from one version, the version that slots name must not depend on the queue, and neither may the number of slots. So a new version repeats lookups, and no admission can foresee how many versions follow.
Reserving for the worst case only turns the timeout into `queue_full` for checks that would nearly always have finished, as [the failed attempt](bug-843-new-version-times-out-accepted-check.md) showed.

For that reason it was first declared a limit. Then seed 40400341 timed out a check with no failed slot and only tolerated faults, which the simulator forbids. Six versions were saved in 40 s at a tick of 3 s, each of the client's
moves repeated the queue's lookups, and the last slot that it needed left half a second too late. A longer hold of a version, or a longer timeout after a restart, might avoid that, and neither has been tried. So it stays a bug,
with its two `known_issue_843_*` tests. The refusal keeps `suspected`.
