# Bug 412: a client doubles its rate, and a directory aims clients at a third party

**Found by.** The project's own journal and manual.

**How it showed.** A client that sends different requests to the two members gets twice its slots. Clients keep sending to any address of a directory.
snow does not erase its handshake state.

**Cause.** The members share no state. A client cannot tell a dead frontend from another host. snow's state is private and has no destructor.

**Fix.** Both members get every answer of the workers. So each charges a session's rate once for each sequence number that it sees in a request or in an answer with the session's owner tag.
A handshake overwrites the stack that it has used, and snow's cipher and hash when they are dropped.

**Open.** The third party, for which no fix is possible. To a client, a frontend that has been dead since the client's start and a host that ignores it give the same inputs: none.
Constant traffic requires one request in every tick to the first, so the second gets one too. It takes the operator's root key, and the directory is signed proof of it.

**Failed attempt.** The client stopped sending to a member that had completed no handshake for 60 s. The third party then got no more requests, but a client that had started without
a network never connected (`client_without_a_network_backs_off_to_its_tick_and_joins_soon_after_a_short_outage`). Any slower pace would make its traffic depend on a frontend's failure.

**Test.** `different_requests_to_both_members_share_one_rate` and `handshake_leaves_no_intermediate_secret_in_memory`, which reads `/proc/self/mem`.
`known_issue_412_directory_cannot_aim_clients_at_a_third_party` is expected to fail.

**Cost.** 8 bytes for each session, and 64 KiB of zeroed stack for each handshake message.

**Closed.** [The design's entry](link-identity.md#a-directory-that-names-a-third-party-bug-412) has what became of the open part, and its present tests.
