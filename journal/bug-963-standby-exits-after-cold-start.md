# Bug 963: a standby exited after a restart of all other nodes

**Found by.** An independent tester of the fixes of restores and keys.

**How it showed.** A standby had been stopped for longer than the retention, during which the other nodes restarted once. It did not take over.

**Cause.** That of [bug 961](bug-961-cold-start-abandons-publisher.md): it took its history for an abandoned one.

**Fix.** That of bug 961.

**Test.** The scenario `standby_exits_after_cold_start`, and `store_and_standby_from_before_pruned_jumps_rejoin_without_an_exit`.

**Cost.** None beyond that fix.
