# Bug 3009: one wrong clock ended confirmed decisions for good

**Found by** an independent test, stores 7.

**How it showed.** Six seconds with the leader's clock eight days ahead ended an `allow` and an update of seven days.

**Cause.** Expiries, `removal_delay` and STIX validity read the leader's wall clock alone. A clock that is behind likewise gave a new decision an expiry in the past.

**Fix.** The time of every operation is the publisher's own, limited to ten seconds around the median of its own and the stores' clocks. The stores of one operator cannot move that median. Their highest clock, which the prefilter files use, would not correct a slow leader.

**Tests.** The unit tests in `store_clocks.rs`, and the scenario `clock_step_ends_decisions`.
