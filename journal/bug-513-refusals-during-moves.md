# Bug 513: Draining a cell and reversing a generation move refused checks

**Found by.** Independent testers of the lookup path and of the client.

**Symptom.** With a tick above 6 s, each client of a drained cell was `operator_unreachable` for one tick less 6 s. After the old `client.toml` was
put back, lookups were refused for two check timeouts.

**Cause.** The request that releases a lease started a silence timeout, although no frontend answers it. A new connection could take over only after
the previous one had stopped.

**Fix.** A release starts no timeout, neither for refusals nor for the choice of streams. A reversed move makes the previous connection the candidate
again, with its links and prefilter. Several previous connections may finish side by side, so no move waits for an earlier one.

**Test.** `draining_a_group_refuses_no_check_at_a_long_tick` (two of eight checks refused before), and the scenarios `lookup/drain_refuses_checks.py`
and `client/reversed_move_has_gap.py`.

**Cost.** After moves in quick succession a client briefly holds more than two sets of links.
