# Bug 962: a store with an abandoned seed file restarted for ever

**Found by.** An independent tester of the fixes of restores and keys.

**How it showed.** A store failed just after it had imported a backup, and the others repeated the restore with an earlier one. On its return it exited again and again.

**Cause.** It moved its abandoned versions aside, but not the seed file, and imported that at the next start.

**Fix.** The seed file moves with them.

**Test.** The scenario `abandoned_seed_restarts_store`.

**Cost.** None.
