# Bug 747: A feed's saved modification time moved backwards

**Found by** an independent tester of the operator's tools.

**Symptoms.** After a file with the same entries and an older time, a standby applied its old copy.

**Cause.** The time of each file replaced the saved one.

**Fix.** The history of bug 305 keeps the latest time.

**Tests.** `old_copies_are_outdated_with_and_without_restarts` and `saved_mtime_moves_backwards.py`.

**Cost.** None.
