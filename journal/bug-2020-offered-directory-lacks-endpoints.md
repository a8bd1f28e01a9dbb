# Bug 2020: a client that needs endpoints lost both operators when it followed an offered directory

**Found by.** An independent tester of the client.

**How it showed.** An agent reached the frontends through a proxy that allows only port 443. After both operators had added a cell and drained the first,
it connected to the new frontends' own ports, and refused every lookup for good. So did an agent that started with its old file.

**Cause.** The offered directory omits the endpoints, which release 0.2.0 cannot read. The transport took them only from a confirmed directory, and a confirmation needs a session.

**Fix.** Links that have used a stream or a UDP endpoint fetch the offered directory with its endpoints, if the operator had declared any. The transport takes them from the links' directory.

**Open.** A client that has moved by plain UDP has no endpoints of its new frontends until the next confirmation, for up to 64 ticks. If it needs them for both operators meanwhile,
it stays without service until it starts new links or UDP returns. Fetching the endpoints for all clients was dropped: by calculation, for 180 frontends with two endpoints each,
that is about 14 kB, or over 30 ticks of the lanes of `fleet`, so a drain would exceed the runbook's 900 s.

**Test.** The scenario `offered_directory_lacks_endpoints`, also with `--restart`. `lost_udp_after_move_lacks_endpoints` is expected to fail.

**Cost.** Clients that need endpoints follow a new directory later, by the time that its endpoints take in the lanes. They follow no offer of an operator that has returned to release 0.2.0.
