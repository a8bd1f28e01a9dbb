# Bug 1405: the export of a leading standby could not seed a generation

**Found by.** An independent tester of the fixes of the list and of the move to a new generation.

**How it showed.** `init seed` on the host of `publisher-0` refused it, and asked for an export that the stopped publisher could not make.

**Cause.** The fix of [bug 1225](bug-1225-early-export-skips-forwarding.md) required a marker, which was on the host of the standby.

**Fix.** The refusal and the runbook say to copy the marker with the feed state. Accepting any feed state that names the generation caused [bug 1500](bug-1500-abandoned-export-seeds-generation.md).

**Test.** `seed_needs_an_export_that_has_found_its_site`.

**Cost.** One more file to copy.
