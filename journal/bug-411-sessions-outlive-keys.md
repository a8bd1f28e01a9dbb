# Bug 411: sessions and history outlived their keys

**Found by.** The project's own journal and manual.

**How it showed.** A session lasted up to 720 s beyond its delegation, and a client's up to 70 minutes. A revoked node reports itself ready. Revoked
keys can forge history.

**Cause.** Only a handshake checked the expiry. Peers end their links to a revoked node before it has the statement. A statement does not say which
versions a key had signed.

**Fix.** The expiry of a delegation starts a rekey, and ends the session 16 ticks and at least 5 s later. A node with a renewed delegation rekeys at
once.

A server link without a session used to send zeros. It now sends the statement of the receiver's party there, 32 bytes in each tick. Statements are public
and signed, so they need no session.

A node ignores a certificate whose publisher key and whose receipts of one operator are revoked, until a store of that operator has
reached its version. Two of them have staged a genuine version, and so save it first. Older versions were already bound by the parent links.

**Open.** The rule ends when two of those stores have lost their data. A forged certificate then has the same bytes as
one that the keys signed before their revocation, which must be accepted. A revocation could name the digest of its newest version, but not of
those that the keys sign until it has spread. A node could accept these only below a version with valid keys, and if all disks are lost before there is one,
it would refuse confirmed versions. That needs a new statement format, which clients of a0def54 would refuse, and has not been attempted. A thief with a valid store's link can also make the other stores of that operator stage a version.

**Test.** `sessions_end_with_their_delegations`, `revoked_node_of_each_role_reports_its_revocation_without_a_reload` and
`revoked_keys_forge_no_version_while_the_stores_of_their_operator_run`; two tests named `known_issue_411_*`.

**Cost.** One more handshake on each link after a renewal. An observer of a server link can read key statements. An operator whose three disks return
to old copies after those revocations must erase them.
