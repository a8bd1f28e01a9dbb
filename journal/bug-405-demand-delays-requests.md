# Bug 405: demand delayed an agent's requests

**Found by.** An independent tester with a checker of recorded packets.

**How it showed.** At 20,000 checks a second of one uncached URL, an agent sent 940 requests in 960 ticks.

**Cause.** The sending thread delivered an answer to every waiting check, and also restarted and refused all checks and freed the caches.

**Fix.** It now delivers a slot's outcome to at most four checks, and restarts or refuses checks only while at most 64 wait. The filter worker does
the rest, and checks the version's expiry again. Leaving every answer to the worker was rejected, since that thread also waits for the disk.

**Test.** `link_thread_leaves_the_answers_and_refusals_of_many_checks_to_the_worker`; the scenario `shared_lookups_delay_requests`.

**Cost.** An answer that more than four checks share waits while the worker applies a prefilter.
