# Bug 851: a repair during an outage installed an older prefilter

**Found by.** An independent tester of recorded histories.

**How it showed.** With a frozen mirror and no reachable operator, an agent replaced its damaged prefilter of version 7 by version 2. Listed URLs were no longer suspected.

**Cause.** The fix of bug 762 protected a prefilter only if a served version was known.

**Fix.** Only a served version that is lower ends that protection.

**Test.** The scenario `repair_in_outage_installs_older_prefilter`.

**Cost.** None.
