# Bug 1524: a new Safe Browsing connection was evicted before idle ones

**Found by.** An independent tester of the fixes of bugs 1342 and 1460 to 1504.

**How it showed.** Beside 63 idle kept-alive connections, one that had not written for 600 ms was closed.

**Cause.** During the wait of [bug 1342](bug-1342-burst-evicts-kept-alive-connection.md), only connections without a request were candidates.

**Fix.** Such a connection has its first request's timeout of 1 s during that wait.

**Test.** The scenario `new_connection_evicted_before_idle_ones`.

**Cost.** None.
