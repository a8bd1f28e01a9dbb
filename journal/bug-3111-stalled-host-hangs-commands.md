# Bug 3111: one stalled host hung every command of a site

**Found by.** An independent test, operator limits 6.

**How it showed.** `init push`, `init restore`, `status` and `rolling-restart` never ended while a host's disk had stalled and its SSH answered.

**Cause.** `remote_command` had no timeout.

**Fix.** It is killed after 20 s without progress, or 10 s for reports, and the host counts as down. A seed file adds a second for each 10 MB, since its synchronization shows no progress.

**Test.** The scenario `stalled_host_hangs_site_commands`.

**Cost.** A command can outlast `--wait` by one such timeout.
