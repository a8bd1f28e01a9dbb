# Bug 1022: a store that returns during the first version of a restore stops all versions

**Found by.** An independent tester of the core.

**How it showed.** Five stores and the publisher were restored from version 2. The sixth returned with version 3, after one operator had signed receipts for the jump and before its certificate existed. No version was saved again, also after a restart of all nodes. Without a partition this happened in 1 of 34 restores whose old disks returned within 2 s. In another the publisher alone took version 3, and exited.

**Cause.** All stores adopt the survivor's certificate, but keep their receipt of the jump. `State::select_proposal` then rejects every other proposal, because a jump's number succeeds every lower one.

**Open.** Erasing the three stores with the receipts ends it. No fix has been tried. Forgetting the receipt is unsafe, since it may have completed a certificate elsewhere. A store would have to refuse a certificate that excludes a version with its own receipt, and the model of the agreement has no such case yet.

**Test.** The scenario `late_survivor_stops_restore` is expected to fail.
