# Bug 1404: a failed export let an early one seed a generation

**Found by.** An independent tester of the fixes of the list and of the move to a new generation.

**How it showed.** After a second export had failed, `init seed` accepted the early export of [bug 1225](bug-1225-early-export-skips-forwarding.md). Generation 2 lacked a confirmed `allow`.

**Cause.** `init seed` tested only that the marker exists, which an export writes before it can fail.

**Fix.** `init seed` tests the export itself. The marker must have its digest, which an export writes after the feed state.

**Test.** `seed_needs_an_export_that_has_found_its_site`.

**Cost.** Of several exports, only the last can seed the generation.
