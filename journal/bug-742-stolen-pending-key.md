# Bug 742: a stolen key that awaited its delegation was signed

**Found by.** An independent tester of the operator's tools.

**How it showed.** A host was copied between `init push --rotate` and the signature. After its revocation and a new rotation, the copy led and saved a
version.

**Cause.** `init revoke` ignored requested keys, and `--rotate` kept a pending key.

**Fix.** `init revoke` also revokes each node's requested key, and `--rotate` replaces a pending key that is revoked.

**Test.** The scenario `stolen_pending_key_is_signed`.

**Cost.** None measured.
