# Bug 201: A prefilter ahead of the slots was overruled by their older version

**Found by** simulator seed 401675, which was first taken for an error of the checker. An independent tester reproduced it on a real agent.

**Symptom.** A `protected` agent answered an unlisted URL from version 3, and then a URL that version 3 lists as `not_listed` from version 2, without `suspected`.

**Cause.** A client without a usable prefilter takes any file, also one of a version that its statuses have skipped. `ListView::plan_check` then answered misses from the
prefilter's version and matches from the slots' version, whose cache removed the match.

**Fix.** A match of a prefilter that is newer than the slots' version is suspected, and waits for the slots. A prefilter of a replaced history or of another generation
does not count as newer. `AnsweredVersion` holds the newest version that has answered, and every final answer passes it, so a check whose lookups were in flight
restarts if a newer version has answered meanwhile. It is an atomic number and not a lock, which would let a caller delay the link thread. So two answers that different
threads deliver at the same instant can still be queued in either order.

**Tests.** The simulator checks the order of the versions of all answers of each client process. Seed 401675 is a test, beside `match_of_a_newer_prefilter_waits_for_the_links`
and `check_in_flight_restarts_after_an_answer_from_a_newer_version`, which depend on no schedule. All three failed with the fix disabled.
`scenarios/check_queue/prefilter_ahead_of_slots.py` runs the real programs. `prefilter_of_another_manifest_proves_nothing` asserted the bug for a newer prefilter, and now expects the wait.

**Cost.** In the scenario, with a tick of 8 s, the match was suspected at once and listed after 14.9 s. A restarted check takes one more slot for each lookup.
