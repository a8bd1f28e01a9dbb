# Bug 105: stale frontends or a stale mirror took a client back to a lost history

**Found by.** Independent testers of the lookup path and of the embedded client.

**How it showed.** After a restore, a client answered `not_listed` from the lost history if one frontend of each operator was cut off from the stores,
or if its second mirror had the old files.

**Cause.** The client took the higher number, which the lost history had, and preferred its prefilter's version for as long as any frontend listed it.

**Fix.** The restored history has the higher numbers (bug 104), and clients and frontends order versions by `Manifest::is_newer_than`, in which an
epoch cannot outweigh a restore. Once both operators serve a version beyond a restore, the client uses no earlier one, and neither its prefilter nor
slots in flight answer from one.
A client without links compares the mirror's newest manifest by the same rule before it takes a snapshot.

**Test.** `stale_mirror_undoes_no_restore_whatever_the_numbers_and_issue_times`;
the scenarios `stale_frontends_undo_restore`, `stale_frontends_hold_lost_history` and `stale_mirror_undoes_restore`;
`restored_version_replaces_the_lost_ones_whatever_their_epoch`.

**Cost.** A client is without a valid prefilter from the restore until it has the new one.
