# Bug 983: a reversed move selected an unreachable generation

**Found by.** An independent tester of the fixes of the client.

**How it showed.** The client returned at once to a generation that it knew to be unreachable, and refused checks.

**Cause.** The kept connection counted slots that it had verified before the move.

**Fix.** A connection with an unreachable operator does not take over.

**Test.** The scenario `reversed_move_selects_unreachable_generation`.

**Cost.** None.
