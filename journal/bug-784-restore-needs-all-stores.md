# Bug 784: a restore waited for all six stores

**Found by.** An independent tester of the restores.

**How it showed.** With one store down, no node became ready.

**Cause.** When no store has a complete disk, the silent one may hold the only copy of later versions, so the others waited for it.

**Fix.** Five stores that all have a seed file catch up and vote once the sixth has been silent for 30 s. Both operators have then ordered a restore,
which gives up later versions. A node keeps the seed file until its version has a successor, so that a restart does not hide this.

The wait stays for stores without the file. Five empty stores may have copied half of the sixth's history when that one crashes, and would lose the rest.

**Test.** `restore_continues_without_one_store_only_if_the_other_five_have_the_seed_file`, and the scenario `restore_waits_for_dead_store`.

**Cost.** The later versions of a surviving store that misses those 30 s are abandoned. Its files can still be exported.
