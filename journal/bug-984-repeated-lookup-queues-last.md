# Bug 984: a repeated lookup waited behind later checks

**Found by.** An independent tester of the fixes of the client.

**How it showed.** An accepted check of one lookup timed out, while checks that its caller had submitted later were answered.

**Cause.** Its lookup was in flight when the version changed, and was repeated at the end of the caller's queue.

**Fix.** A lookup is queued in the order of its check.

**Test.** The scenario `repeated_lookup_queues_behind_later_checks`.

**Cost.** A restarted check searches its caller's queue.
