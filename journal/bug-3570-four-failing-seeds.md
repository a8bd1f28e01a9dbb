# Bug 3570: seeds in which a frontend interrupts its responses, or refuses a client after a restart

**Open.** Found by a campaign of new seeds from 700,000 on. The four below fail in the same way on 3f93c033, before the speed work.
By their traces none depends on a user's lookups; no paired run with other lookups was made.

| Seeds | What happens | Fault of |
|---|---|---|
| 701378, 703130 | A client leaves a group, and its release reaches only one member. It returns with a new session and no ticket. `replace_session` keeps its phase but releases its lease, and the frontend's limit is 0, since it has never served a version. So a refusal replaces the next response | The frontend |
| 700898 | The only datagram of a new session has no request header. The checker counts it as a renewal of the old session's lease, which rightly ends | The checker |
| 701312 | The simulator drains the second group in the instant in which the first restarts. That one has no version yet and refuses the clients, which report `service_full`. The runbook and `resize` wait for readiness between the two steps | Probably the simulator. It is not checked that a ready frontend always lists a version |

Seed 704400 also ends in `service_full` during a change of the link profile. It was not traced.

## Attempts

`experiments/failing_seeds.patch` moves the lease to the new session, and corrects the checker and the simulator. The four seeds pass with it.
It is not applied: it has had no campaign and no second reader, and moving a lease assumes that both sessions have one address, which nothing checks.

A grace period after a frontend's start also passes 701312, but weakens the fix of bug 3113.

## Test

`known_issue_3570_seeds_interrupt_responses_or_refuse_a_lookup` expects the failures.
