# Bug 736: a canary's metric depended on the agent's other callers

**Found by.** An independent tester of the clients.

**How it showed.** While 70 callers checked listed URLs, the canary's checks counted as refused in the unauthenticated `/metrics`.

**Cause.** The canary shared the agent's queue and slots.

**Fix.** It has a client of its own. A priority in the shared queue was rejected: the newest answered version, which depends on the other callers, would still affect its results.

**Test.** The scenario `canary_metric_shows_user_checks`.

**Cost.** An agent with a canary takes two leases, twice the traffic and a second prefilter, in `blindlist-canary` below its state directory. The canary's links use a free port.
