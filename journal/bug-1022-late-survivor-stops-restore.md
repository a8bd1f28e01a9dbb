# Bug 1022: a store that returned during the first version of a restore stopped all versions

**Found by.** An independent tester of the core.

**How it showed.** Five stores and the publisher were restored from version 2. The sixth returned with version 3, after one operator had signed receipts for the jump and before its certificate existed. No version was saved again, also after a restart of all nodes. Without a partition this happened in 1 of 34 restores whose old disks returned within 2 s. In another the publisher alone took version 3, and exited.

**Cause.** All stores adopted the survivor's certificate, but kept their receipt of the jump. `State::select_proposal` then rejected every other proposal, because a jump's number succeeds every lower one.

**Fix.** The rules are in `agreement/survivor.rs`. A store with that receipt, and a publisher that holds the jump, take no version that it skips, until two stores of one operator have taken one. The jump
can then get no certificate. A store that takes such a version drops the receipt, and the next jump exceeds the dropped one. A restarted store needs the survivor's versions to catch up, so it takes them
once two stores of each operator have answered and no node has saved the jump. A starting publisher takes no version before two stores of one operator have a newer one:
without that rule it followed the survivor alone, and exited, in 7 of 100 simulated restores with random restarts, and with it in none of 300.

Dropping a receipt loses no confirmed version. A version is confirmed only once a quorum of each operator has saved it, the other history continues only with such quorums, and no store saves both.
Only dropping it would let each operator end with another history, which stops both.

**Test.** The scenario `late_survivor_stops_restore`, `tests/versions/survivors.rs`, and the model in `agreement/survivor/model.rs`, in which each removed rule breaks a property. The model has no restarts, which can still cause [bug 1300](bug-1300-restarted-signers-split-history.md).

**Cost.** While the jump is undecided, the refusing nodes download the survivor's certificates again and again.
