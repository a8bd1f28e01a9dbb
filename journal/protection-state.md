# The protection state, silent operators and the mode without links

## One state

A program had to combine five status fields, which looked healthy while downloads failed. One function now derives the state and its cause. It runs when the link thread,
the filter worker or the loader changes an input, so it needs no thread and no timer, and no check affects it. The C event and the socket's are opt-in, because a loop
written for 0.2.0 takes every event for a check's. For the same reason `BlindlistStatus`, which has no size field, did not grow. `blindlist_start_client` stays: it suits a
service without a prefilter, and removing it would gain users nothing.

## An outage that begins with a fresh version

A suspected check waited for its whole timeout, since only an expired version refused checks.

| Option | Verdict |
|---|---|
| Probe when a check waits | Traffic would depend on a lookup |
| Refuse after one lost slot | With 1% loss that turns the tail of the wait into refusals |
| Refuse while no frontend of an operator has sent anything for twice the deadline after a request | Built. Frontends respond in every tick even to a lost request, so both members' responses must be lost |

Profile `fleet`, a 30 s tick, all frontends paused:

| Time until the refusal of a listed URL | `302496a`, one run | Now, three runs |
|---|---|---|
| Submitted as the outage begins | 300 s | 31.0, 8.9 and 27.9 s |
| Submitted after that | | 2 to 5 ms |

The first row misses the target of 3 s, and must: the client has no news until its next request. The first version refused with `no_response` at an offline start,
because the silence began microseconds before the version's deadline.

## Without links

A new final result, such as "probably not listed", would break every exhaustive match and could be read as safe. A refusal with `suspected` already has the
right meaning and policy. A change of network starts no download, since phones report one when an application comes to the foreground.
