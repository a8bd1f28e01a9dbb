# Bug 3217: an agent's restart releases listed requests

**Found by.** An earlier [independent test](holding-requests.md#hostile-pages-with-a-faulty-agent), and stated as a limit since.

**How it showed.** During one restart, Chromium sent 43 requests to a listed URL.

**Cause.** A missing socket counted at once as a machine without an agent, and the refusal `stopped` as an outage.

**Fix.** For 15 s after the loss of a connection, checks wait and the extension reconnects twice a second. systemd restarts the agent after 5 s. `stopped` blocks like a lost connection. A starting agent sends no `waiting` before it has read its stored prefilter.

**Test.** `faults`: "holds requests while the agent restarts"; `agent.test.js`: "ends checks as ... if the agent returns after ...".

**Cost.** Browsing stalls for 15 s after an agent is stopped for good. After that, and in a browser that has never reached the agent, requests go out as before: blocking them would let a removed binary stop all browsing.
