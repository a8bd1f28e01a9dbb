# Bug 2026: a client that had begun a damaged snapshot ignored a newer, intact one

**Found by.** An independent tester of the client.

**How it showed.** The only mirror's copy of a snapshot had one flipped bit. A new agent kept asking for that chunk and stayed `off`, also after a restart, although the pointer named a newer snapshot.

**Cause.** A begun snapshot was always preferred.

**Fix.** After four answers in a row without the next chunk, the client takes the newest snapshot if the budget has room for all of it. Without that room it keeps its chunks, since a repair is its only chance.

**Test.** The scenario `damaged_snapshot_hides_newer_one`.

**Cost.** The chunks of the begun snapshot are discarded. The retries before the newer snapshot exists can still use up the budget, as in [bug 2021](bug-2021-small-damaged-delta-exhausts-budget.md).
