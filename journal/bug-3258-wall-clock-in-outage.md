# Bug 3258: With a wrong wall clock, an outage hid new entries

**Found by** an independent test, client 3.

**Symptom.** With its clock two hours ahead and one operator down, an agent polled a healthy mirror and took no delta. With its clock behind and both down, it never polled.

**Cause.** Without a served version, the ages of the pointer and of the prefilter came from the raw wall clock.

**Fix.** A pointer is not old if it is within eight versions of what a responding operator lists. Its age is corrected by the last served version. The client polls once its prefilter is older than the freshness bound by the monotonic clock, or that far from the wall clock in either direction.

The stored estimate of clients without links was written first, and withdrawn before it ran: it adds a synchronous write to each poll, and lets a mirror set the clock of a client that starts in an outage.
So a client that starts while both operators are down still has only its wall clock, as in [bug 207](bug-207-updates-without-links.md).

**Tests.** `scenarios/prefilter/wrong_clock_hides_entries_in_outage.py` with its three variants, and `served_version_corrects_the_clock_also_after_a_step`.
