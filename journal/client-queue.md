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

## Timeouts after new versions are a limit (bug 843)

An answer comes from one version, the version that slots name must not depend on the queue, and neither may the number of slots. So a new version repeats lookups, and no admission can foresee how many versions follow.
Reserving for the worst case only turns the timeout into `queue_full` for checks that would nearly always have finished, as [the failed attempt](bug-843-new-version-times-out-accepted-check.md) showed.
Either is a refusal that keeps `suspected`. The two `known_issue_843_*` tests now assert which checks time out, and that each accepted check ends with an answer or that refusal.
