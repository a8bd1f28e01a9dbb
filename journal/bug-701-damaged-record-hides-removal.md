# Bug 701: A flipped bit made a confirmed removal have no effect

**Found by** an independent tester of the core.

**Symptoms.** After one bit of a record's hash had flipped in the publisher's memory, its removal was saved without effect, and the record stayed listed after the repair.

**Cause.** The planner did not find the record and emitted no delete, and the publisher verifies only the rows of emitted changes.

**Fix.** The planner emits a delete for every edited entry that has no record. An operation that lists all records (`publish`, `rollback`, `feeds reset`) has the whole table verified.

**Tests.** `removal_of_a_damaged_record_makes_the_publisher_verify_it` and `bit_flip_loses_confirmed_removal.py`, which now repeats a command that reports corrupt memory.

**Cost.** Those three commands hash the whole table once; the time was not measured.
