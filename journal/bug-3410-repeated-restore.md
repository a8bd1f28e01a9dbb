# Bug 3410: a repeated restore abandoned confirmed versions

**Found by.** An independent test of the fixes to the manual's blocks.

**How it showed.** With one host down, "Restore" ran with `--discard-later-versions`, restored the service, and failed in its last line. The manual says to repeat a failed block.
The repetition declared a second restore, and abandoned a publication that had been confirmed in between.

**Cause.** `init restore` always took the next serial, and the consent for a silent host also covered a history that did not exist when it was given.

**Fix.** If the site has all three signatures for the backup and its nodes are in that history, `init restore` resumes it and signs nothing. Versions of a history that is newer than the backup are abandoned only with a `--serial` above it.

The parties must decide alike without asking each other. A publisher resumes only if it has a version of the new history, which needs stores of both operators. Otherwise it signs the next serial, and the operators see that the signatures differ.
The signatures alone do not suffice: after a second loss of all data, resuming would use the lost numbers again.

**Test.** The scenario `repeated_restore_discards_new_history`, and `repeated_restore_keeps_the_new_history_unless_its_serial_is_higher`.

**Cost.** A deliberate second restore of a backup needs `--serial`, which `seed_clock_repeats_restore_number` now passes.
