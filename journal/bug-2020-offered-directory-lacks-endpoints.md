# Bug 2020: a client that needs endpoints loses both operators when it follows an offered directory

**Found by.** An independent tester of the client.

**How it showed.** An agent reached the frontends through a proxy that allows only port 443. After both operators had added a cell and drained the first,
it connected to the new frontends' own ports, and refused every lookup for good. So did an agent that started with its old file, and one that had moved by UDP and then lost UDP.

**Cause.** The offered directory omits the endpoints, which release 0.2.0 cannot read. The transport takes them only from a confirmed directory, and a confirmation needs a session.

**Open.** Such a client needs a client file with the new directories.

**Failed attempt.** Links that had used a stream or a UDP endpoint fetched the offered directory with its endpoints, and the transport took them from there.
That restored service, except after a move by UDP. But one operator alone could then choose a host name for a device, and recognize the device by it on its next network (bug 2241), so it was reverted.
Fetching the endpoints for all clients has the same leak. By calculation it also takes about 14 kB for 180 frontends with two endpoints each, or over 30 ticks of the lanes of `fleet`,
so a drain would exceed the runbook's 900 s.

**Test.** The scenarios `offered_directory_lacks_endpoints`, also with `--restart`, and `lost_udp_after_move_lacks_endpoints` are expected to fail.
