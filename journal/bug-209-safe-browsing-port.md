# Bug 209: Another process could take the Safe Browsing port

**Found by** the authors of the endpoint, as a known limit. An independent tester reproduced it, and found that the agent then could not start.

**Symptom.** While the agent was stopped, a process without privileges bound its port, received the callers' URLs, and answered that they were safe.

**Cause.** The agent bound the port itself, and runs without the privilege to bind one below 1024.

**Fix.** The agent takes its listener from systemd's socket activation. The package has `blindlist-agent@.socket` with port 983, which systemd holds across restarts of the agent,
and which no unprivileged user can bind even when that unit is stopped. `safe_browsing_address` remains for local clusters and machines with one user, and its port can still be taken.
If it is, the agent now logs an error and serves its Unix socket.

**Test.** `scenarios/publisher/known_safe_browsing_port_taken.py`. The original used the port of a local cluster. It now holds the unit's port and passes it as systemd does,
and then releases even that before the other process tries to bind it. No test runs the unit under a real systemd; `systemd-analyze verify` checks it.

**Cost.** Enabling the unit needs root.
