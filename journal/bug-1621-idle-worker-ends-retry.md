# Bug 1621: a download from an outage of the agent was not checked again

**Found by.** An independent tester of the extension.

**How it showed.** The user downloaded a listed file while the agent restarted, and then did nothing. The file stayed.

**Cause.** Without its native port the service worker stopped after 30 s, before the timer of 60 s.

**Fix.** While the port is closed, a call of an extension API every 20 s keeps the service worker running.

**Test.** The scenario `idle_worker_ends_download_retry`.

**Cost.** The service worker also stays in memory while no agent runs.
