# Bug 1045: a reversed move selected a generation without workers

**Found by.** An independent tester of clients and connectors.

**How it showed.** The client returned at once to a generation in the state `lookups_failing`, and every lookup was refused.

**Cause.** The fix of [bug 983](bug-983-reversed-move-to-unreachable-generation.md) excluded only an unreachable operator.

**Fix.** A connection whose lookups fail, or whose operator is full, does not take over either.

**Test.** The scenario `reversed_move_selects_failing_generation`.

**Cost.** None.
