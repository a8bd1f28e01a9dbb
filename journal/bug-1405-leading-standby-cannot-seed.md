# Bug 1405: the export of a leading standby could not seed a generation

**Found by.** An independent tester of the fixes of the list and of the move to a new generation.

**How it showed.** `init seed` on the host of `publisher-0` refused it, and asked for an export that the stopped publisher could not make.

**Cause.** The fix of [bug 1225](bug-1225-early-export-skips-forwarding.md) required a marker, which was on the host of the standby.

**Fix.** That of [bug 1404](bug-1404-failed-export-admits-early-export.md): a feed state that names the new generation needs no marker.

**Test.** `seed_needs_an_export_that_names_its_generation_or_has_found_its_site`.

**Cost.** An export with `--version` whose state does not name it still seeds only on its own host.
