# Bug 1342: a burst of Safe Browsing requests lost the one on a kept-alive connection

**Found by.** The developers of the extension's fixes, as a test that failed twice on saturated CPUs.

**How it showed.** Of 100 simultaneous requests by Google's client library, the first failed with "socket hang up". After a pause of 700 ms it did so in 3 of 3 runs.

**Cause.** The library opens its new connections before it writes to a kept-alive one. The 65th connection evicted that one as idle.

**Fix.** A connection that has carried a request is evicted only once the table has been full for the least idle time.

**Test.** "answers more simultaneous requests than it has connections", which now begins with that pause.

**Cost.** If all 64 connections are idle and have carried requests, a new one waits 500 ms. A client that takes longer than that to write can still lose a request, as with any HTTP server that closes idle connections.
