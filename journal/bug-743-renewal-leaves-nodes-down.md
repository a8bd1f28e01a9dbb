# Bug 743: a renewal left restarted nodes down

**Found by.** An independent tester of the operator's tools.

**How it showed.** Two stores crashed while their delegation was expired, and stayed down after the renewal.

**Cause.** They exited with 2, after which the unit does not restart.

**Fix.** An expired delegation exits with 75.

**Test.** The scenario `renewal_leaves_restarted_nodes_down`.

**Cost.** Such a node restarts until it is renewed.
