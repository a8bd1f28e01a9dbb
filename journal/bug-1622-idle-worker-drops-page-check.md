# Bug 1622: a page from an outage of the agent kept its later downloads

**Found by.** An independent tester of the extension.

**How it showed.** A listed page opened while the agent restarted. A file that it offered 30 s later was never checked against it.

**Cause.** That of [bug 1621](bug-1621-idle-worker-ends-retry.md): the page's refused check ended with the service worker.

**Fix.** That of bug 1621. Checking all pages at each start was rejected, since a stop also loses the user's "Proceed", and an accepted page's files would be deleted.

**Test.** The scenario `worker_restart_drops_page_check`.

**Cost.** That of bug 1621. A service worker that is stopped by hand still loses its checks.
