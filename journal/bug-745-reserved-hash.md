# Bug 745: A record with a reserved hash blocked later publications

**Found by** an independent tester of the operator's tools.

**Symptoms.** A crafted socket request listed the hash of 32 bytes of 0xff. Once feeds were in use, `publish`, `rollback` and `feeds reset` were refused.

**Cause.** A publisher without feeds skipped the pass that checks for reserved hashes.

**Fix.** Every publication takes that pass (bug 301). In a list that already has such a record, a delete, a replacement, a rollback or `feeds reset` removes it.

**Tests.** `reserved_hash_blocks_rollback.py` and `record_with_a_reserved_hash_from_an_earlier_release_is_removed_and_cannot_return`.

**Cost.** None.
