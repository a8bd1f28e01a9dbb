# Bug 412: a client doubles its rate, and a directory aims clients at a third party

**Found by.** The project's own journal and manual.

**How it showed.** A client that sends different requests to the two members gets twice its slots. Clients keep sending to any address of a directory.
snow does not erase its handshake state.

**Cause.** The members share no state. A client cannot tell a dead frontend from another host. snow's state is private and has no destructor.

**Fix.** None: the bug is open, and no fix was attempted. The rate needs a count for each lease at the workers, and a pool spreads a lease over
several. Ceasing to send to a silent address contradicts constant traffic to a dead frontend. The state needs a change of snow; the X25519 secrets,
which this project holds, are erased.

**Test.** Two tests named `known_issue_412_*`. Safe Rust cannot observe the handshake state.

**Cost.** None.
