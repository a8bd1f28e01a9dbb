# Bug 2026: a client that has begun a damaged snapshot ignores a newer, intact one

**Found by.** An independent tester of the client.

**How it showed.** The only mirror's copy of a snapshot had one flipped bit. A new agent kept asking for that chunk and stayed `off`, also after a restart, although the pointer named a newer snapshot.

**Cause.** A begun snapshot is always preferred.

**Open.** The client waits until a source has an intact copy, or the pointer no longer names that snapshot.

**Failed attempt.** After four answers in a row without the next chunk, the client took the newest snapshot if the budget had room for all of it.
A mirror's brief failure then discarded the verified chunks, even for a snapshot that the mirror lacked (bug 2242), so it was reverted.

**Test.** The scenario `damaged_snapshot_hides_newer_one` is expected to fail.
