# Bug 1524: a new Safe Browsing connection was evicted before idle ones

**Found by.** An independent tester of the fixes of bugs 1342 and 1460 to 1504.

**How it showed.** Beside 63 idle kept-alive connections, one that had not written for 600 ms was closed.

**Cause.** During the wait of [bug 1342](bug-1342-burst-evicts-kept-alive-connection.md), only connections without a request were candidates.

**Fix.** Such a connection is evicted early only after its first request's timeout, which that wait extends. Without the extension, the tester's script still failed.

**Test.** `burst_evicts_the_longest_idle_connection_after_its_wait_and_no_new_one`, and the scenario `new_connection_evicted_before_idle_ones`, which 5c618b1 had removed.

**Cost.** None.
