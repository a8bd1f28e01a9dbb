# Bug 1021: a surviving proposal hid a restore

**Found by.** An independent tester of the core.

**How it showed.** One store crashed with a staged version and kept its disk, and the other nodes were restored from a backup. The publisher started last, and confirmed lost numbers again. An agent answered `not_listed` for a listed URL.

**Cause.** The stores completed that proposal by themselves, and took their receipts for the end of the restore. The [undone jump](bug-961-cold-start-abandons-publisher.md) had concealed this.

**Fix.** Only the receipt of a version that is younger than the store's process ends a restore.

**Test.** The scenario `completed_proposal_hides_restore`.

**Cost.** None.
