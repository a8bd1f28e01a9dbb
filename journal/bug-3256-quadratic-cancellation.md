# Bug 3256: Cancelling pending checks took quadratic time

**Found by** an independent test, client limits 3.

**Symptom.** With 60,000 pending checks each cancellation held the queue's lock for 11 to 24 ms, so slots carried dummies and another caller got no result.

**Cause.** A cancellation searched all checks, and then looked up every waiter of every caller. An expiry made the same pass.

**Fix.** Checks are indexed by caller and ID. Both paths now compare serials within that caller's lookups only. The list of unplanned checks is pruned when it is twice as long as the number of checks.

**Tests.** `scenarios/check_queue/cancellations_stop_lookups.py`. On three busy CPUs all 60,000 were cancelled before the other caller's result, after 9.5 s.
