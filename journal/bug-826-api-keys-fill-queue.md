# Bug 826: Safe Browsing requests with many API keys took all slots from the agent's socket

**Found by.** A developer, in the first complete run of the extension's check after the fix of bug 514.

**How it showed.** "leaves callers to the agent's socket, whatever the number of API keys" got a 429. The queue of `fleet` was then full for every caller.

**Cause.** The API kept 32 of the client's 64 callers free. Since the fix of bug 514 all callers together have nine waiting lookups in `fleet`, so nine keys were enough.

**Fix.** The API's waiting callers are also limited to half of `queue_capacity`. Three callers' shares hold at most eight lookups in `fleet`.
Two callers whose URLs each match several entries can still fill the queue, as two callers of the socket can.

**Test.** That test of `extension/test/safe-browsing.test.js`, unchanged.

**Cost.** In `fleet`, a fourth caller's request with a suspected URL gets its 503 at once while three others wait.
