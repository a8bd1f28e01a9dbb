# Bug 1068: a revocation missed the host's requested key in another generation

**Found by.** An independent tester of the operator's tools.

**How it showed.** A host was copied during a rotation in generation 2, and revoked with the site of generation 1. "Replace the stolen key" then delegated to the copied key, which published.

**Cause.** `init revoke` reads only its own site's requests, and `--rotate` kept a pending key that was not revoked.

**Fix.** The offline machine decides. A pending key and its request carry the serial of the statement that the host had at the key's creation.
`init revoke` records its own serial in the ledger for each host and node that it names. `init sign` refuses a request with a lower serial, unless the
ledger knows its key, which the revocation then could select itself. A revocation that finds no new key adds a random key ID, so that the serial still
rises. `--rotate` replaces a pending key with an earlier serial. `init revoke` also accepts a node that has no delegation yet.

**Test.** The scenarios `stolen_pending_key_of_other_generation` and `stolen_pending_key_is_signed`, and the three tests of `revocation.rs` on requests.

**Cost.** One more field in `pending-secret.toml`, in the ledger, and in the requests of a party that has a statement. Earlier releases refuse such a
request, and their own count as older than every revocation. A repeated revocation uses one of the statement's 128 entries.

**Failed attempts.** Three forms left the decision to the host, which cannot prevent a signature. The first looked at the installed key, which left
bug 1101 and caused bug 1102. The others discarded keys, which left bug 1142 and caused bug 1144.
