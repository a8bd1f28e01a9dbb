# Bug 607: With a short freshness bound, a check of four slots timed out without any fault

**Found by.** Simulator seed 9004427, once tolerated seeds had their short freshness bound again.

**How it showed.** With a bound of 11 ticks and frequent versions, a client left its version just before a check's fourth slot. The check restarted,
and timed out.

**Cause.** The client stops holding a version while enough validity remains to catch up. That reserve assumed that a version is superseded at most one
tick before its first slot. Here it was about two.

**Fix.** The reserve leaves three ticks for that.

**Test.** `short_freshness_bound_leaves_room_for_four_slots_on_a_superseded_version`, which fails without the fix.

**Cost.** With a bound under 14 ticks, a client has up to two ticks less to catch up through its lanes. Profile `fleet` has 20 ticks, and is
unchanged.
