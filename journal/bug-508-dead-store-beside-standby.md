# Bug 508: a restarted store waits for a dead one if a standby is configured

**Found by.** The project's own fault tests; an independent tester of the lookup path reproduced it.

**How it showed.** With one store dead and a standby publisher configured, another store of that operator restarts and does not vote. Versions stop,
and then lookups, until the dead store starts with its own or an empty disk.

**Cause.** The wait is deliberate. The restarted store cannot tell this from the following run:

- The first publisher and store A2 are cut off. The standby takes over, and saves version N with A0, A1 and operator B.
- The standby and A1 die. A0 restarts from an older copy of its disk, and B denies version N.
- The partition ends. The first publisher still takes itself for the leader, and proposes another version N.

One old disk and one malicious operator are both within the promises, and every message that A0 receives is the same as in the harmless case. If it
votes, two saved versions share a number and the confirmed one is lost. The other waits in `docs/versions.md` have such runs too: without a publisher,
or with one that restarted, no running process knows what the dead store and the old disk had saved (`tests/versions/old_disks.rs`).

**Fix.** Enough other publishers must confirm the leader to the restarted store. See [the election](publisher-election.md).

**Test.** `fenced_leader_saves_no_second_version_with_one_number` is the run above, and the model's `stale_leader_recovers_no_store`. The scenario
`versions_continue_after_fault --fault=store_restart` is the harmless case.

**Cost.** Standbys must run.

**Failed attempts.** Accepting the leader's word beside a standby, as is done without one, ends the wait. The test above and
`fenced_leader_does_not_renew_a_superseded_version` then failed with two certificates for version 2. Requiring all six stores for a takeover would be
safe, but would only move the outage to the failover.
