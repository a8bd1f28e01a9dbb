# Bug 411: sessions and history outlived their keys

**Found by.** The project's own journal and manual.

**How it showed.** A session lasted up to 720 s beyond its delegation, and a client's up to 70 minutes. A revoked node reports itself ready. Revoked
keys can forge history.

**Cause.** Only a handshake checked the expiry. Peers end their links to a revoked node before it has the statement. A statement does not say which
versions a key had signed.

**Fix.** The expiry of a delegation starts a rekey, and ends the session 16 ticks and at least 5 s later. A node with a renewed delegation rekeys at
once.

**Open.** The other two. `status` does show a revoked node as such, but the node itself would need statements outside a session. History needs the
newest saved version in each revocation, which changes the statement's format and which the offline machine does not know. Neither was attempted.

**Test.** `sessions_end_with_their_delegations`; two tests named `known_issue_411_*`.

**Cost.** One more handshake on each link after a renewal.
