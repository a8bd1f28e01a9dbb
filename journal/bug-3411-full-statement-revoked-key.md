# Bug 3411: a full key statement blocked the replacement of a revoked publisher key

**Found by.** An independent test of the fix for [bug 3110](bug-3110-full-key-statement.md).

**How it showed.** A revocation took the statement's last 8 bytes. Once the publisher had requested its next key, `init sign` signed nothing, and the root's retirement demanded `init sign`.

**Cause.** A request that did not fit was deferred only if the node had a valid key to renew.

**Fix.** Every request that does not fit is deferred. A node without a valid key gets no delegation until the root is replaced and retired, and the others are signed.

**Test.** The scenario `full_statement_blocks_stolen_key_replacement`.
