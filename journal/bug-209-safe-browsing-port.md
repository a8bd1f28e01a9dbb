# Bug 209: Another process could take the Safe Browsing port

**Found by** the authors of the endpoint, as a known limit. An independent tester reproduced it, and found that the agent then could not start.

**Symptom.** While the agent was stopped, a process without privileges bound its port, received the callers' URLs, and answered that they were safe.

**Cause.** The agent bound the port itself, and runs without the privilege to bind one below 1024.

**Fix.** The agent takes its listener from systemd's socket activation. The package has `blindlist-agent@.socket` with port 983, which systemd holds across restarts of the agent,
and which no unprivileged user can bind even when that unit is stopped. The manual and `cluster up` use a port below 1024 for `safe_browsing_address` too,
since Google's clients cannot authenticate a server on plain HTTP. If it cannot bind that, the agent logs an error and serves only its Unix socket.

**Test.** The scenario `plain_safe_browsing_port_taken` for a local cluster. `safe_browsing_port_taken` holds the unit's port and passes it as systemd does,
and then releases even that before the other process tries to bind it. No test runs the unit under a real systemd; `systemd-analyze verify` checks it.

**Cost.** Enabling the unit needs root. A low port needs root or `CAP_NET_BIND_SERVICE`, so the local cluster of another user has no Safe Browsing API until its agent's file names a port.

**Open.** A port above 1023 in `safe_browsing_address` is served with a warning, and the scenario `high_safe_browsing_port_taken` is expected to fail. The agent cannot fix that: the kernel gives such a port to any user while no process holds it,
as before the agent's start, and Google's clients send their URLs and accept the answer without authenticating the server. Only the callers' configuration can move them to another port.

**Failed attempts.** The agent at first refused any higher port. After an upgrade its callers would still have used that port, which any user could then take at any time.

These were tried to keep port 9830 from a second unprivileged user:

| Attempt | Result |
|---|---|
| Leave a connection in `TIME_WAIT`, without `SO_REUSEADDR` | The other user bound the port after 62 s. |
| Leave the listener in flight in a Unix socket that holds itself | The kernel collected it within 1 s. |
| List the port in `ip_local_reserved_ports` | It does not affect an explicit `bind`. |
| A second process that outlives the agent holds the listener, and passes it to the agent | The port was safe while the real agent was killed, and was taken as soon as the holder ended. An agent that binds the port itself, as after a rollback, could not serve it. |

The holder is not shipped. It has the agent's own gap one level up: it does not run between the boot and its first start, and the service manager ends it with the agent's unit.

**Proof for the rest.** Between the boot and the first process of Blindlist, no code of Blindlist has run, so no such code can change whether another user's `bind` succeeds.
A caller then sends plain HTTP to that user and accepts the response, again without any code of Blindlist. Only a privileged part of the system can close that gap:
the kernel's limit for low ports, or a socket unit, whose `ListenStream` may also name the callers' high port.
