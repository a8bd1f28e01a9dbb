# Bug 3109: a store that was seeded with a current backup never joined

**Found by.** An independent test, operator limits 4.

**How it showed.** After a restore and the retirement of a root, seeded stores called every peer "another history". If one operator seeded all three, publication stopped.

**Cause.** The seed file has no history certificate, so the store was in history 0 with a version to lose, and ignored the peers' certificate as in [bug 3106](bug-3106-returning-store-ignores-restore.md).

**Fix.** The push also writes the site's certificate of the history that has saved the seed file's version. That version proves that the restore was not cancelled.

**Test.** The scenario `seeded_operator_never_joins`.

**Limit.** A site that has since signed another restore lacks that certificate. A single store then joins by the quorum rule; three need a start without the seed file.
