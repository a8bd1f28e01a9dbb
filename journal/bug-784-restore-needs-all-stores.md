# Bug 784: a restore waits for all six stores (open)

**Found by.** An independent tester of the restores.

**How it showed.** With one store down, no node became ready.

**Cause.** When no store has a complete disk, the silent one may hold the only copy of later versions, so the others wait for it.

**Fix.** None. Start that store with an empty disk.

**Test.** The scenario `restore_waits_for_dead_store`, an expected failure.
