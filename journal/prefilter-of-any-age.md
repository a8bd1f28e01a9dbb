# Consulting the prefilter before the queue

## Problem

The prefilter lived inside the queue and was read only for a fresh version. In `fleet`, with one operator not vouching, a
listed URL got no event for 306 s and then a refusal without `suspected`. With 64 callers waiting, even checks that the
prefilter answers were `queue_full`. A delta took 60 ms on the link thread, under the queue's lock.

## Choice

Checks read an immutable prefilter through a lock that is held only to clone a handle. One function plans a check for a
version, on the caller's thread or on a filter thread. That thread applies a delta to a clone and swaps it in, and the
predecessor answers meanwhile, within its own validity. The links change version without waiting for it, as before.

| Question | Rejected | Built |
|---|---|---|
| Refusing within 3 s | A timer for each check makes the link thread's wake-ups depend on checks, and every link waits during an outage | One deadline, 2.8 s after the link thread finds no fresh version; then refusal on arrival |
| Applying a delta | In place under a write lock blocks checks for 60 ms. In place block by block, with the removed prefixes beside it, needs no copy but an incremental interface of the prefilter; not built | A clone that shares unchanged blocks |
| The simulator | A thread is not deterministic | Without `spawn_filter_thread` the node does the same work between requests |

## Cost

`measure_client agent 16000000 2000`, development profile, a loaded machine, one run each. Anonymous memory in MB after each
step, and the peak of resident memory:

| | Start | 300 changes | 10,000 | 300,000 | Snapshot reload | Peak |
|---|---|---|---|---|---|---|
| Shared blocks | 38.6 | 39.5 | 56.1 | 94.0 | 40.3 | 114.6 |
| With `malloc_trim` after each swap | 38.5 | 39.4 | 51.7 | 42.5 | 39.5 | 110.2 |

In place, the peak was 58 MB. The replaced blocks lie in the arena of the thread that read the snapshot, so glibc kept them;
after a trim, only pages that still hold a live block stay. A snapshot reload now always holds two prefilters, because the old
one must keep giving `suspected`.

## A test that passed by chance

Earlier refusals at start shifted the simulator's workload, and a check then met one lost slot at 1% loss and timed out: with a
tick of 250 ms and a deadline of 1.5 s, losing and repeating a slot took 2.9 s of the 3 s. The default timeout now covers
two ticks and two and a half deadlines, which changes none of the three profiles.
